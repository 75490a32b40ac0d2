/* Declines and a cancellation cross early requests and their answers. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 3
#define MAX_EARLY_TIMEOUT_COUNT 1
#define MAX_STALE_ANSWER_COUNT 1

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineShared(0, 0, 0, 1); defineFirm(1, 0, 0, 1); defineFirm(2, 0, 1, 1);
    requirePledge(1, 2);
    acceptedAtStart = ALL_PLEDGES;
    declinable = BIT(0) | BIT(2);
    cancellableRounds = BIT(0);
    earlyRounds = BIT(0)
}
