/* A round with locks needs two resources. A round with grants needs the first, and would add the second. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 2

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 0, 1, 1);
    required[1] = BIT(0);
    fresh = ALL_PLEDGES;
    lockedOrganizations = BIT(0) | BIT(1);
    maxTimeoutCount = 2
}
