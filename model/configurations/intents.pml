/* A round that needs either resource can be cancelled. It states an intent, for which its later rival parks. */
#define ROUND_COUNT 2
#define ORGANIZATION_COUNT 2
#define PLEDGE_COUNT 4

inline configure() {
    capacityKw[0] = 1; capacityKw[1] = 1;
    defineRound(0, 1, BIT(0));
    defineRound(1, 2, BIT(0));
    defineShared(0, 0, 0, 1);
    defineShared(1, 0, 1, 1);
    defineShared(2, 1, 0, 1);
    defineShared(3, 1, 1, 1);
    fresh = ALL_PLEDGES;
    cancellableRounds = BIT(0);
    minFinalizedCount = 1
}
