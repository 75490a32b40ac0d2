/* Three rounds each need two of three resources, in a cycle. One must finalize. */
#define ROUND_COUNT 3
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 6
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1; capacityKw[2] = 1;
    defineRound(0, 2, BIT(0));
    defineRound(1, 2, BIT(0));
    defineRound(2, 2, BIT(0));
    defineShared(0, 0, 0, 1); defineShared(1, 0, 1, 1);
    defineShared(2, 1, 1, 1); defineShared(3, 1, 2, 1);
    defineShared(4, 2, 2, 1); defineShared(5, 2, 0, 1);
    acceptedAtStart = ALL_PLEDGES;
    minFinalizedCount = 1
}
