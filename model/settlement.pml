/* The round actor after its decision. */

/* RoundActor.updateSettlement: the votes and the confirmations are dropped once no effect is deferred. */
inline updateSettlement(round) {
    set = (HAS_CONFIRMATIONS(round) -> 0 : pledgesOfRound[round]);
    ready = ready & ~set;
    answered = answered & ~set;
    stale = stale & ~set;
    awaited = awaited & ~set;
    silent = silent & ~set;
    requestEvaluation(round)
}

/* Settlement.recordDeclined. */
inline recordDeclined(round, pledges) {
    homeDeferred = homeDeferred & ~(pledges);
    noticeDueRounds = noticeDueRounds | ((pledges) == 0 -> 0 : BIT(round))
}

/* SettlementEvaluation.decideNotice and RoundMessages.sendNotice. NOTICE carries the lost pledges and remaining_kw. */
inline sendNotice(round) {
    holding = solve[MEMBERS(round) & ~homeDeclined];
    changed = MEMBERS(round) & ~homeDeclined & ~holding & ~(BUG == LOST_NAMED_TWICE -> 0 : homeLost);
    homeLost = homeLost | changed;
    homeDeferred = homeDeferred & ~(BUG == LOST_EFFECT_STAYS_DEFERRED -> 0 : changed);
    noticeDueRounds = noticeDueRounds & ~BIT(round);
    for (receiver : 0 .. ORGANIZATION_COUNT - 1) {
        if
        :: PLEDGES_OF(round, receiver) != 0 ->
            sendMessage(toEscrow[STREAM(round, receiver)], NOTICE, changed & pledgesOfOrganization[receiver], totalKw[holding], 0)
        :: else
        fi
    }
    updateSettlement(round)
}

/* SettlementEvaluation.decideActivation. Clears hasEvent if the round must wait. */
inline decideActivation(round) {
    fresh = pledgesOfRound[round] & (ready | homeApplied) & ~(BUG == STALE_ANSWER_ACTIVATES -> 0 : NOT_FRESH);
    changed = homeDeferred & solve[MEMBERS(round) & fresh & ~homeDeclined];
    holding = solve[MEMBERS(round) & (fresh | (homeApplied & ~silent & ~awaited)) & ~homeDeclined];
    if
    :: changed != 0 ->
        checkDueEffects(round, changed);
        homeDeferred = homeDeferred & ~changed;
        homeActivating = homeActivating | changed;
        sendToOwners(round, ACTIVATE, changed);
        updateSettlement(round)
    :: changed == 0 && (holding & homeDeferred) != 0 && BUG != NO_CONFIRM_AFTER_DECISION ->
        requestConfirmation(round, holding)
    :: else -> hasEvent = false
    fi
}

/* SettlementEvaluation.decideNextEvent. Clears hasEvent if the round must wait. */
inline decideSettlement(round) {
    if
    :: HAS(noticeDueRounds, round) -> sendNotice(round)
    :: !HAS(noticeDueRounds, round) && (pledgesOfRound[round] & homeDeferred) != 0 &&
            (pledgesOfRound[round] & homeApplied) != 0 ->
        decideActivation(round)
    :: else ->
        set = homeDeferred | (homeAccepted & ~homeApplied) | (BUG == SETTLED_BEFORE_ACTIVATED -> 0 : homeActivating);
        if
        :: (pledgesOfRound[round] & set) == 0 -> checkSettlement(round); settledRounds = settledRounds | BIT(round)
        :: else
        fi;
        hasEvent = false
    fi
}
