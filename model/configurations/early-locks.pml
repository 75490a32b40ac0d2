/* Two rounds each need all of the same two resources, and lock them before their deadlines. One must finalize. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 0

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineRound(1, 2, BIT(0));
    defineShared(0, 0, 0, 1); defineShared(1, 0, 1, 1);
    defineShared(2, 1, 0, 1); defineShared(3, 1, 1, 1);
    acceptedAtStart = ALL_PLEDGES;
    earlyRounds = BIT(0) | BIT(1);
    minFinalizedCount = 1
}
