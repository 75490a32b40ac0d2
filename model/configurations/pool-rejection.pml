/* pools.pml: the owner rejects the outcome of round 0, which its home has counted. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 2
#define MALFORMED_ROUNDS 1
