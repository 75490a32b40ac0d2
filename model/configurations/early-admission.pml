/* A firm pledge must fit beside two rounds' locks. If it comes first, a pledge that no longer fits can be replaced. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 1
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 0

inline configure() {
    capacityKw[0] = 4;
    defineRound(0, 2, BIT(0));
    defineRound(1, 1, BIT(0));
    defineShared(0, 0, 0, 2);
    defineShared(1, 1, 0, 2); defineShared(2, 1, 0, 3); defineFirm(3, 1, 0, 1);
    replaces[2] = 1;
    acceptedAtStart = BIT(0) | BIT(1);
    earlyRounds = BIT(1)
}
