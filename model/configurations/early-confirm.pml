/* Any two of three organizations meet the target. Each may be asked early, and one pledge may be accepted after that. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 2
#define MAX_STALE_ANSWER_COUNT 1

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1; capacityKw[2] = 2;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 1); defineFirm(1, 0, 1, 1); defineFirm(2, 0, 2, 1); defineFirm(3, 0, 2, 1);
    requirePledge(3, 1);
    acceptedAtStart = ALL_PLEDGES & ~BIT(3);
    earlyRounds = BIT(0);
    minFinalizedCount = 1
}
