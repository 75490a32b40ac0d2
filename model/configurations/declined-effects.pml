/* Declines of a lock that carries the target, of a deferred effect, and of the pledge that it depends on. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 4; capacityKw[1] = 2;
    defineRound(0, 3, BIT(0));
    defineShared(0, 0, 0, 3); defineFirm(1, 0, 0, 1);
    defineFirm(2, 0, 1, 1); defineShared(3, 0, 1, 1);
    requirePledge(1, 2);
    acceptedAtStart = ALL_PLEDGES;
    declinable = BIT(0) | BIT(1) | BIT(2)
}
