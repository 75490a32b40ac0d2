/* One window overlaps two disjoint ones, and its round can be cancelled. */
#define ROUND_COUNT 3
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 1;
    defineRound(0, 1, BIT(0));
    defineRound(1, 1, BIT(0) | BIT(1));
    defineRound(2, 1, BIT(1));
    defineShared(0, 0, 0, 1);
    defineShared(1, 1, 0, 1);
    defineShared(2, 2, 0, 1);
    fresh = ALL_PLEDGES;
    cancellableRounds = BIT(1);
    maxTimeoutCount = 1;
    minFinalizedCount = 1
}
