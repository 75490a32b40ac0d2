/* Declines cross an offer, a withdrawal and a replacement. A pledge of the same organization requires the declined one. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 3; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineFirm(0, 0, 0, 1); defineFirm(1, 0, 0, 2); defineFirm(2, 0, 0, 1); defineShared(3, 0, 1, 1);
    replaces[1] = 0;
    requirePledge(2, 0);
    acceptedAtStart = BIT(0) | BIT(2);
    withdrawable = BIT(0);
    declinable = BIT(0) | BIT(1) | BIT(3)
}
