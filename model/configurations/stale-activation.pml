/* The home's own pledge carries the target. A chain of conditions over two other organizations is deferred. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 2
#define MAX_STALE_ANSWER_COUNT 2

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1; capacityKw[2] = 1;
    defineRound(0, 1, BIT(0));
    defineFirm(0, 0, 0, 1); defineFirm(1, 0, 0, 1); defineFirm(2, 0, 1, 1); defineFirm(3, 0, 2, 1);
    requirePledge(1, 2); requirePledge(2, 3);
    homePledges = BIT(0) | BIT(1);
    acceptedAtStart = ALL_PLEDGES;
    minFinalizedCount = 1
}
