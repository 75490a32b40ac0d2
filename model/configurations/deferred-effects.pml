/* A cycle of conditions rests on owners that can be stale, overdue or declined. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1; capacityKw[2] = 1;
    defineRound(0, 1, BIT(0));
    defineFirm(0, 0, 0, 1);
    defineFirm(1, 0, 1, 1);
    defineFirm(2, 0, 2, 1);
    required[1] = BIT(2);
    required[2] = BIT(1);
    declinable = BIT(2);
    maxTimeoutCount = 1;
    maxStaleCount = 1
}
