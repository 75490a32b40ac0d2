/* Two rounds compete for a resource. The later one's lock may be declined while it is recalled, released or precommitted. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 3
#define MAX_EARLY_TIMEOUT_COUNT 2

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineRound(1, 2, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 1, 0, 1); defineFirm(2, 1, 1, 1);
    acceptedAtStart = ALL_PLEDGES;
    declinable = BIT(1) | BIT(2)
}
