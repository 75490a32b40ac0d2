/* Fresh confirmation at the home. */

/* Confirmations.findStale. */
#define NOT_FRESH \
    ((stale | awaited | (BUG == SILENT_IS_FRESH -> 0 : silent)) & (BUG == UNANSWERED_IS_FRESH -> answered : ALL_PLEDGES))

/* Confirmations.isAwaiting. */
#define IS_AWAITING(round) ((awaited & pledgesOfRound[round]) != 0)

/* RoundActor.findConfirmations. */
#define HAS_CONFIRMATIONS(round) (!IS_DECIDED(round) || (homeDeferred & pledgesOfRound[round]) != 0)

/* RoundEvaluation.getCarryingVotes. */
#define CARRYING_VOTES(round) \
    (pledgesOfRound[round] & ready & ~(HAS_PRECOMMITTED(round) || BUG == SILENT_ASKED_AGAIN -> 0 : silent))

/* ConfirmationRules.isSufficient, and RoundEvaluation.needsConfirmation for `pledges` that meet the target. */
#define IS_SUFFICIENT(round, pledges) (MEETS_TARGET(round, pledges) && solve[pledges] == (pledges))
#define NEEDS_CONFIRMATION(round, pledges) (!HAS_PRECOMMITTED(round) && !IS_SUFFICIENT(round, (pledges) & ~NOT_FRESH))

/* ConfirmationRules.requestConfirmation. */
inline requestConfirmation(round, pledges) {
    for (receiver : 0 .. ORGANIZATION_COUNT - 1) {
        set = PLEDGES_OF(round, receiver);
        if
        :: ((pledges) & set & ~homePledges) != 0 ->
            awaited = awaited | set;
            sendMessage(toEscrow[STREAM(round, receiver)], CONFIRM, 0, 0, 0)
        :: else
        fi
    }
}

/* ConfirmationRules.confirmCarrying. `carrying` has no silent organization, and the awaited ones are not asked again. */
#define MAY_CONFIRM(round, pledges) IS_SUFFICIENT(round, (pledges) & ~awaited)

inline confirmCarrying(round) {
    changed = carrying & ~(BUG == AWAITED_ASKED_AGAIN -> 0 : awaited);
    requestConfirmation(round, changed)
}

/* Confirmations.recordAnswer. An answer that is old when it arrives is one that becomes stale in the next step. */
inline recordAnswer(round, organization, echoesRequest) {
    set = (HAS_CONFIRMATIONS(round) -> PLEDGES_OF(round, organization) : 0);
    answered = answered | set;
    stale = stale & ~(echoesRequest -> set : 0)
}

/* ParticipantMessages.checkConfirmed and Confirmations.applyEvent. */
inline receiveConfirmed(round, organization) {
    CHECK_MESSAGE(((awaited | silent) & PLEDGES_OF(round, organization)) != 0);
    awaited = awaited & ~PLEDGES_OF(round, organization);
    silent = silent & ~(BUG == SILENCE_IS_FINAL -> 0 : PLEDGES_OF(round, organization));
    recordAnswer(round, organization, true);
    requestEvaluation(round)
}

/* ConfirmationRules.decideTimeout. */
inline timeOutConfirmation(round) {
    silent = silent | (awaited & pledgesOfRound[round]);
    awaited = awaited & ~pledgesOfRound[round];
    requestEvaluation(round)
}
