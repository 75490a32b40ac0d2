/* The window ends at any moment, by each organization's own clock, in a round that can precommit and defer. */
#define ROUND_COUNT 1
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4
#define MAX_EARLY_TIMEOUT_COUNT 1

inline configure() {
    capacityKw[0] = 2; capacityKw[1] = 2;
    defineRound(0, 1, BIT(0));
    defineShared(0, 0, 0, 1); defineFirm(1, 0, 0, 1); defineFirm(2, 0, 1, 1); defineShared(3, 0, 1, 1);
    requirePledge(1, 2); requirePledge(3, 1);
    acceptedAtStart = ALL_PLEDGES;
    expirableRounds = BIT(0)
}
