/* pools.pml: a home finalizes two rounds, whatever its pool holds. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 1
#define FAULTY_HOME 0
