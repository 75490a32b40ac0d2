/* One pledge carries the target. The others form a chain into a cycle, over three organizations. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 5
#define MAX_EARLY_TIMEOUT_COUNT 3

inline configure() {
    capacityKw[0] = 3; capacityKw[1] = 2; capacityKw[2] = 1;
    defineRound(0, 2, BIT(0));
    defineFirm(0, 0, 0, 2); defineShared(1, 0, 0, 1);
    defineFirm(2, 0, 1, 1); defineFirm(3, 0, 1, 1);
    defineFirm(4, 0, 2, 1);
    requirePledge(1, 2); requirePledge(2, 3); requirePledge(3, 4); requirePledge(4, 3);
    acceptedAtStart = ALL_PLEDGES;
    withdrawable = BIT(4);
    minFinalizedCount = 1
}
