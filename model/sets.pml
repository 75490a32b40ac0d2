/* A set is a bit mask, and a window is a set of time slots. Each organization owns the resource with its index. */

#define SLOT_COUNT 2
#define SET_COUNT 64 /* Enough for 6 pledges. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define IS_SUBSET(set, superset) (((set) & ~(superset)) == 0)
#define MIN(first, second) ((first) < (second) -> (first) : (second))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define ALL_PLEDGES (BIT(PLEDGE_COUNT) - 1)
