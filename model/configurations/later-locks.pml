/* A round with grants and a later round with locks each need the same two resources. No timeout ends a wait. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 2

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 0, 1, 1);
    fresh = ALL_PLEDGES;
    lockedOrganizations = BIT(0) | BIT(1);
    isLockRoundLast = true
}
