/* Stale answers, declines and the window's end together, in a round that can precommit and defer. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 3
#define PLEDGE_COUNT 3
#define MAX_EARLY_TIMEOUT_COUNT 1
#define MAX_STALE_ANSWER_COUNT 1

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1; capacityKw[2] = 1;
    defineRound(0, 2, BIT(0));
    defineShared(0, 0, 0, 1); defineFirm(1, 0, 1, 1); defineFirm(2, 0, 2, 1);
    requirePledge(2, 1);
    acceptedAtStart = ALL_PLEDGES;
    declinable = BIT(1);
    expirableRounds = BIT(0)
}
