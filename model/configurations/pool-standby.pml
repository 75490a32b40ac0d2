/* pools.pml: round 0 retains standby, and calls or releases it, beside a round of its pool and a rival. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 1
#define STANDBY_ROUNDS 1
