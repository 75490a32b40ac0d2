/* A pledge is replaced by a smaller one, or declined. One dependent requires the original amount, and one allows less. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 2;
    defineRound(0, 1, BIT(0));
    defineFirm(0, 0, 0, 2); defineFirm(1, 0, 0, 1);
    defineFirm(2, 0, 1, 1); defineFirm(3, 0, 1, 1);
    replaces[1] = 0;
    requirePledge(2, 0);
    requirePledge(3, 0); requiredKw[3] = 1;
    acceptedAtStart = ALL_PLEDGES & ~BIT(1);
    withdrawable = BIT(0);
    declinable = BIT(0) | BIT(1)
}
