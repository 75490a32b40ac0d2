/* A firm pledge is withdrawn or replaced by a smaller one, while an overlapping round asks for the capacity. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2;
    defineRound(0, 1, BIT(0) | BIT(1));
    defineRound(1, 1, BIT(1) | BIT(2));
    defineFirm(0, 0, 0, 2); defineFirm(1, 0, 0, 1);
    defineFirm(2, 1, 0, 1); defineShared(3, 1, 0, 1);
    replaces[1] = 0;
    withdrawable = BIT(0) | BIT(1);
    cancellableRounds = BIT(0)
}
