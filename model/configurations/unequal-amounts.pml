/* A large request waits behind the small locks of later rounds, which need a firm pledge as well. */
#define ROUND_COUNT 3
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1;
    defineRound(0, 2, BIT(0));
    defineRound(1, 2, BIT(0));
    defineRound(2, 1, BIT(0));
    defineShared(0, 0, 0, 2);
    defineShared(1, 1, 0, 1); defineFirm(2, 1, 1, 1);
    defineShared(3, 2, 0, 1);
    acceptedAtStart = ALL_PLEDGES;
    minFinalizedCount = 1
}
