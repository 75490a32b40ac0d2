/* A round parks for an overdue owner, and a rival competes for its grant. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineRound(1, 1, BIT(0));
    defineShared(0, 0, 0, 1);
    defineFirm(1, 0, 1, 1);
    defineShared(2, 1, 0, 1);
    fresh = BIT(0) | BIT(2);
    maxTimeoutCount = 2;
    maxStaleCount = 1;
    minFinalizedCount = 1
}
