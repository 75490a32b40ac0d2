/* Two pledges of a round do not fit together beside a rival, and only the larger one meets the target. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 3;
    defineRound(0, 1, BIT(0));
    defineRound(1, 2, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 1, 0, 1);
    defineShared(2, 1, 0, 2);
    fresh = ALL_PLEDGES;
    cancellableRounds = BIT(0);
    maxTimeoutCount = 3;
    minFinalizedCount = 1
}
