/* pools.pml: round 0 has a claim of version 5, with the home and deadline of round 1's pool. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((round) == 1 || (round) == 2 * (slot))
#define CAPACITY_KW 1
#define CLAIM_ROUND 0
#define CANCELLABLE_ROUNDS 1
