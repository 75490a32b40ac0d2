/* pools.pml: the decline of round 0 crosses requests and the outcomes of both rounds of its pool. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 2
#define CANCELLABLE_ROUNDS 2
#define DECLINABLE_ROUNDS 1
