/* A shared pledge is withdrawn or replaced by a larger one, beside a firm pledge and a dependent one. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0) | BIT(1));
    defineRound(1, 1, BIT(1));
    defineShared(0, 0, 0, 1); defineShared(1, 0, 0, 2); defineFirm(2, 0, 1, 1);
    defineFirm(3, 1, 0, 1);
    replaces[1] = 0;
    requirePledge(2, 0);
    acceptedAtStart = BIT(0) | BIT(2);
    withdrawable = BIT(0);
    cancellableRounds = BIT(1)
}
