/* A pledge that was asked early is withdrawn or replaced, while an earlier round asks for the capacity. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 3
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2;
    defineRound(0, 2, BIT(0));
    defineRound(1, 1, BIT(0));
    defineShared(0, 0, 0, 2);
    defineShared(1, 1, 0, 1); defineShared(2, 1, 0, 2);
    replaces[2] = 1;
    acceptedAtStart = BIT(0) | BIT(1);
    withdrawable = BIT(0) | BIT(1);
    earlyRounds = BIT(0) | BIT(1)
}
