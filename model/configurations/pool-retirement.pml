/* pools.pml: the owner retires a home that keeps running. */
#define ALL_ROUNDS 3
#define ROUNDS_OF_HOME(home) BIT(home)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 1
#define RETIRABLE_HOME 0
#define MAX_DESELECTION_COUNT 1
