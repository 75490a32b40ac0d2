/* Requests precede the deadline, and cross the withdrawal of a firm hold and of a sibling. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 4

inline configure() {
    capacityKw[0] = 2;
    defineRound(0, 1, BIT(0));
    defineRound(1, 2, BIT(0));
    defineFirm(0, 0, 0, 1);
    defineShared(1, 0, 0, 1);
    defineShared(2, 1, 0, 2);
    defineShared(3, 1, 0, 1);
    fresh = ALL_PLEDGES;
    earlyRounds = BIT(1);
    withdrawable = BIT(0) | BIT(3);
    maxTimeoutCount = 1
}
