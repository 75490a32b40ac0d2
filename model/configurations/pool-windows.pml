/* pools.pml: round 1 overlaps the disjoint windows of round 0, in its pool, and of the rival round 2. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((round) == 1 || (round) == 2 * (slot))
#define CAPACITY_KW 2
#define BUDGET_KWH 3
#define CANCELLABLE_ROUNDS 1
