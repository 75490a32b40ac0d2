/* pools.pml: releases, new requests and an abort cross two reports, beside a rival home. */
#define ROUNDS_OF_HOME(home) ((home) == 0 -> 3 : 4)
#define KW(round, slot) ((slot) == 0)
#define CAPACITY_KW 1
#define MAX_DESELECTION_COUNT 1
#define CANCELLABLE_ROUNDS 1
#define MAX_REPORTS_IN_FLIGHT 2
