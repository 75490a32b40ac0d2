/* Two pledges of one round compete for each resource. On one, the first requires the second; on the other, both do. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 0

inline configure() {
    capacityKw[0] = 3; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 3); defineShared(1, 0, 0, 2);
    defineShared(2, 0, 1, 1); defineShared(3, 0, 1, 1);
    requirePledge(0, 1); requirePledge(2, 3); requirePledge(3, 2);
    acceptedAtStart = ALL_PLEDGES;
    withdrawable = BIT(0);
    earlyRounds = BIT(0);
    minFinalizedCount = 1
}
