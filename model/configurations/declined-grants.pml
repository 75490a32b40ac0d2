/* Declines cross requests, recalls and an outcome that commits a sibling. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 2;
    defineRound(0, 1, BIT(0));
    defineRound(1, 1, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 1, 0, 1);
    defineShared(2, 1, 0, 1);
    fresh = ALL_PLEDGES;
    declinable = BIT(1) | BIT(2);
    maxTimeoutCount = 1
}
