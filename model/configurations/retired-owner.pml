/* A home and one owner retire each other. Another owner's effect rests on that one, and a third pledge meets the target. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 3

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineFirm(0, 0, 0, 1);
    defineFirm(1, 0, 0, 1);
    defineShared(2, 0, 1, 1);
    required[1] = BIT(2);
    retirableClaims = BIT(1);
    maxTimeoutCount = 2;
    maxStaleCount = 1
}
