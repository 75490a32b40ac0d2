/* The choice between two siblings depends on a pledge that can be declined. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 2);
    defineShared(1, 0, 0, 1);
    defineShared(2, 0, 1, 1);
    required[1] = BIT(2);
    declinable = BIT(2);
    maxTimeoutCount = 1
}
