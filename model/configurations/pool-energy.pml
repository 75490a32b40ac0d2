/* pools.pml: two homes have disjoint windows, and the budget suffices for one. */
#define ALL_ROUNDS 3
#define ROUNDS_OF_HOME(home) BIT(home)
#define KW(round, slot) ((round) == (slot))
#define CAPACITY_KW 1
#define BUDGET_KWH 1
#define MAX_DESELECTION_COUNT 1
#define CANCELLABLE_ROUNDS 3
