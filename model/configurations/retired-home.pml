/* An owner and the home of its first round retire each other, and a rival round needs the grant or the firm hold. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 2;
    defineRound(0, 2, BIT(0));
    defineRound(1, 1, BIT(0));
    defineFirm(0, 0, 0, 1);
    defineShared(1, 0, 0, 1);
    defineShared(2, 1, 0, 1);
    fresh = ALL_PLEDGES;
    declinable = BIT(1);
    retirableClaims = BIT(0);
    maxTimeoutCount = 1
}
