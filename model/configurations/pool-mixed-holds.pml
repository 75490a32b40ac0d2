/* pools.pml: standby, a firm hold and a claim of version 5 share a budget, in overlapping windows. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((round) == 1 || (round) == 2 * (slot))
#define CAPACITY_KW 2
#define BUDGET_KWH 3
#define STANDBY_ROUNDS 2
#define CLAIM_ROUND 2
#define FIRM_KW(slot) ((slot) == 1)
#define CANCELLABLE_ROUNDS 1
