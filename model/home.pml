/* Claim, PeerProbes and DecidedEvaluation: a home's requests, its handling of messages, and its rules after the decision. */

hidden byte homeClaim, newRequestedKw, newKeepKw, newIntendedKw, homeSet, liveSet, activatable;
hidden Report received;

inline sendToOwner(claim, kind, first, second, third, flag) {
    assert(nfull(toOwner[claim]));
    if
    :: HAS(retiredByHome, claim)
    :: else -> toOwner[claim] ! kind, first, second, third, flag
    fi
}

inline requestEvaluation(round) {
    dueRounds = dueRounds | BIT(round)
}

#define IS_COMPLETE(claim, neededKw) (claims[claim].grantedKw >= MIN(claims[claim].expectedKw, neededKw))
#define CURRENT claims[homeClaim]

inline requestGrants(round, needed, intended) {
    FOR_CLAIMS(homeClaim, round) {
        newRequestedKw = (CURRENT.isYielded -> 0 : SHARED_KW(homeClaim, needed));
        newKeepKw = MIN(CURRENT.keepKw, newRequestedKw);
        newIntendedKw = MIN(newKeepKw, SHARED_KW(homeClaim, intended));
        if
        :: newKeepKw < CURRENT.grantedKw || newRequestedKw < CURRENT.requestedKw || newIntendedKw != CURRENT.intendedKw ||
                (!IS_COMPLETE(homeClaim, newRequestedKw) && (!CURRENT.isWaiting || newRequestedKw > CURRENT.requestedKw)) ||
                (CURRENT.isRepeatDue && phase[round] != OPEN) ->
            CURRENT.requestedKw = newRequestedKw;
            CURRENT.intendedKw = newIntendedKw;
            CURRENT.grantedKw = newKeepKw;
            CURRENT.keepKw = newKeepKw;
            CURRENT.expectedKw = (BUG == REQUEST_RESETS_EXPECTED -> CURRENT.attainableKw : CURRENT.expectedKw);
            CURRENT.isWaiting = newKeepKw < newRequestedKw;
            CURRENT.isRepeatDue = false;
            CURRENT.unansweredCount++;
            sendToOwner(homeClaim, REQUEST, newKeepKw, newRequestedKw, newIntendedKw, (phase[round] == OPEN));
            requestEvaluation(round)
        :: else
        fi
    }
}

inline applyReport(claim, answeredCount) {
    claims[claim].unansweredCount = claims[claim].unansweredCount - answeredCount;
    if
    :: claims[claim].unansweredCount == 0 || BUG == OLD_REPORT_COUNTED ->
        claims[claim].grantedKw = received.grantedKw;
        claims[claim].keepKw = received.keepKw;
        claims[claim].isWaiting = received.isWaiting;
        claims[claim].isRepeatDue = received.isRecallOverdue ||
            (received.isEarly && received.expectedKw < claims[claim].requestedKw && BUG != EARLY_REQUEST_NOT_REPEATED);
        if
        :: !received.isEarly || BUG == EARLY_REPORT_EXCLUDES ->
            claims[claim].expectedKw = received.expectedKw;
            claims[claim].attainableKw = received.attainableKw
        :: else
        fi;
        requestEvaluation(ROUND_OF(claim))
    :: else
    fi
}

inline receiveAtHome(claim) {
    toHome[claim] ? messageKind, firstValue, received.grantedKw, received.keepKw, received.expectedKw, received.attainableKw,
        received.isWaiting, received.isEarly, received.isRecallOverdue;
    if
    :: messageKind == REPORT && !IS_DECIDED(ROUND_OF(claim)) -> applyReport(claim, firstValue)
    :: messageKind == PROBE_ANSWER ->
        fresh = fresh | claimPledges[claim];
        probed = probed & ~claimPledges[claim];
        overdue = overdue & ~claimPledges[claim]
    :: messageKind == APPLIED -> applied = applied | claimPledges[claim]
    :: messageKind == DECLINE -> homeActive = homeActive & ~firstValue
    :: else
    fi;
    if
    :: messageKind != REPORT && (BUG != ANSWER_WAKES_NO_ROUND || phase[ROUND_OF(claim)] != PARKED) ->
        requestEvaluation(ROUND_OF(claim))
    :: else
    fi
}

inline probeStaleOwners(round) {
    FOR_CLAIMS(homeClaim, round) {
        if
        :: (claimPledges[homeClaim] & ~(fresh | probed)) != 0 ->
            probed = probed | claimPledges[homeClaim];
            sendToOwner(homeClaim, PROBE, 0, 0, 0, false)
        :: else
        fi
    }
}

inline evaluateDecidedRound(round) {
    homeSet = committed & homeActive & roundPledges[round];
    liveSet = solved[homeSet];
    FOR_CLAIMS(homeClaim, round) {
        if
        :: (claimPledges[homeClaim] & homeSet & ~(liveSet | homeLost)) != 0 && BUG != NO_NOTICE ->
            sendToOwner(homeClaim, NOTICE, (claimPledges[homeClaim] & homeSet & ~liveSet), 0, 0, false)
        :: else
        fi;
        activatable = deferred & claimPledges[homeClaim] & solved[(BUG == ACTIVATION_IGNORES_DECLINES -> committed : liveSet) &
            (fresh | claimPledges[homeClaim] | (BUG == APPLIED_STAYS_FRESH -> applied : 0))];
        if
        :: activatable != 0 && (applied & roundPledges[round]) != 0 ->
            checkEffects(homeClaim, activatable);
            deferred = deferred & ~activatable;
            sendToOwner(homeClaim, ACTIVATE, activatable, 0, 0, false)
        :: else
        fi
    }
    homeLost = homeLost | (homeSet & ~liveSet);
    if
    :: (deferred & liveSet) != 0 && BUG != NO_PROBE_AFTER_DECISION -> probeStaleOwners(round)
    :: else
    fi
}
