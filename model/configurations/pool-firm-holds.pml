/* pools.pml: a firm hold begins and ends around the deadline of a pool with two rounds. */
#define ALL_ROUNDS 3
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 0)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 2
#define FIRM_KW(slot) ((slot) == 0)
#define HAS_EARLY_REQUESTS 1
