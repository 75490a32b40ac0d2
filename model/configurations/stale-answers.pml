/* Any answer may become stale. Any two pledges meet the target, so the round can precommit and defer. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 2
#define MAX_STALE_ANSWER_COUNT 2

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1; capacityKw[2] = 2;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 1); defineFirm(1, 0, 1, 1); defineFirm(2, 0, 2, 1); defineShared(3, 0, 2, 1);
    requirePledge(2, 1);
    acceptedAtStart = ALL_PLEDGES;
    minFinalizedCount = 1
}
