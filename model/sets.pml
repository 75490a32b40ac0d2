/* A set of pledges, rounds or organizations is a bit mask, and a window is a bit mask of time slots. */

#define SLOT_COUNT 3
#define SET_COUNT 64 /* Enough for 6 pledges. */
#define ALL_PLEDGES (BIT(PLEDGE_COUNT) - 1)
#define NONE 255
#define BIT(current) (1 << (current))
#define HAS(set, current) (((set) & BIT(current)) != 0)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
