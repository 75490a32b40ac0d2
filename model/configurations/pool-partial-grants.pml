/* pools.pml: rounds of 1 kW and 2 kW share a pool, whose larger pledge is declined, beside a rival of 2 kW. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) (((slot) == 0) * (1 + ((round) > 0)))
#define CAPACITY_KW 3
#define DECLINABLE_ROUNDS 2
#define MAX_DESELECTION_COUNT 1
