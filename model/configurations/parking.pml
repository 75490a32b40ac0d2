/* A round needs two owners that can become stale and overdue. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 2

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 1);
    defineFirm(1, 0, 1, 1);
    earlyRounds = BIT(0);
    maxTimeoutCount = 4;
    maxStaleCount = 2;
    minFinalizedCount = 1
}
