/* The round actor before its deadline. */

/* EarlyEvaluation.isWorthAsking. */
#define IS_WORTH_ASKING(round) \
    (HAS(earlyRounds, round) && MEETS_TARGET(round, pledgesOfRound[round] & homeAccepted & ~homeWithdrawn))

/* EarlyEvaluation.decideNextEvent, for the organizations that were asked early. */
inline decideEarly(round) {
    requeueRecalled(round);
    idle = ACTIVE(round) & askedEarly & ~firm & ~(BUG == ASKED_TWICE -> 0 : outstanding) & ~ready;
    idle = (IS_WORTH_ASKING(round) -> idle : 0);
    outstanding = outstanding | idle;
    sendToOwners(round, EARLY_PREPARE, idle)
}

/* An organization's lead may have any value, so its first request comes at any moment before the deadline, or never. */
#define MAY_ASK_EARLY(round, organization) \
    (phase[round] == OPEN && IS_WORTH_ASKING(round) && \
    (PLEDGES_OF(round, organization) & homeAccepted & ~askedEarly & ~homePledges) != 0)

/* RoundMessages.sendMessages for an asked_early that names the organization. */
inline askEarly(round, organization) {
    askedEarly = askedEarly | PLEDGES_OF(round, organization);
    decideEarly(round);
    requestConfirmation(round, PLEDGES_OF(round, organization))
}
