/* pools.pml: a rejected outcome, a decline of the other round of its pool and a budget, in overlapping windows. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((round) == 1 || (round) == 2 * (slot))
#define CAPACITY_KW 2
#define BUDGET_KWH 3
#define MALFORMED_ROUNDS 1
#define DECLINABLE_ROUNDS 2
