/* Selector and ClosingEvaluation: the rules from the early request to the decision. */

hidden byte candidate, selected, limitClaim, isFitting, possible, reachable, intent, isReady, isContended;

/* A round waits for the kW that a rival intends to commit, until the cutoff. */
#define AWAITED_KW(round) (HAS(pastCutoffRounds, round) || BUG == INTENT_EXCLUDES_RIVAL -> CURRENT.expectedKw : CURRENT.attainableKw)

/* Sets `selected` to a maximal witness within limitKw, an expression of limitClaim, or to 0. A superset has a larger mask. */
inline selectPledges(round, limitKw, carrying) {
    selected = 0;
    for (candidate : 1 .. ALL_PLEDGES) {
        if
        :: IS_SUBSET(candidate, roundPledges[round] & homeActive) &&
                (solved[candidate] == candidate || BUG == FALSE_CONDITION_SELECTED) &&
                sumKw[solved[candidate & carrying]] >= targetKw[round] ->
            isFitting = true;
            FOR_CLAIMS(limitClaim, round) { isFitting = isFitting && SHARED_KW(limitClaim, candidate) <= limitKw }
            selected = (isFitting -> candidate : selected)
        :: else
        fi
    }
}

inline decideRound(round, members) {
    phase[round] = (members == 0 -> ABORTED : FINALIZED);
    pastCutoffRounds = pastCutoffRounds & ~BIT(round);
    committed = committed | members;
    FOR_CLAIMS(homeClaim, round) {
        homeSet = members & claimPledges[homeClaim];
        deferred = deferred | (BUG == NO_DEFERRAL -> 0 : homeSet & ~solved[members & (fresh | homeSet)]);
        checkEffects(homeClaim, (homeSet & ~deferred));
        if
        :: claimPledges[homeClaim] != 0 -> sendToOwner(homeClaim, OUTCOME, homeSet, (homeSet & deferred), 0, false)
        :: else
        fi;
        do
        :: toHome[homeClaim] ?? [REPORT, _, _, _, _, _, _, _, _] -> toHome[homeClaim] ?? REPORT, _, _, _, _, _, _, _, _
        :: else -> break
        od;
        CURRENT.requestedKw = 0;
        CURRENT.intendedKw = 0;
        CURRENT.grantedKw = 0;
        CURRENT.keepKw = 0;
        CURRENT.expectedKw = 0;
        CURRENT.attainableKw = 0;
        CURRENT.unansweredCount = 0;
        CURRENT.isWaiting = false;
        CURRENT.isYielded = false;
        CURRENT.isRepeatDue = false
    }
    checkCapacity()
}

inline continueAttempt(round) {
    possible = roundPledges[round] & homeActive;
    FOR_CLAIMS(homeClaim, round) {
        for (candidate : 0 .. PLEDGE_COUNT - 1) {
            possible = possible & ~(SHARED_KW(homeClaim, BIT(candidate)) > CURRENT.attainableKw -> BIT(candidate) : 0)
        }
    }
    possible = solved[possible];
    selectPledges(round, claims[limitClaim].grantedKw, ~overdue);
    intent = selected;
    isReady = selected != 0;
    isContended = false;
    FOR_CLAIMS(homeClaim, round) {
        isReady = isReady && (CURRENT.grantedKw >= MIN(AWAITED_KW(round), SHARED_KW(homeClaim, possible)) ||
            (phase[round] == GRACE_ELAPSED && BUG != WAITS_AFTER_GRACE));
        isContended = isContended || (CURRENT.isWaiting && CURRENT.unansweredCount == 0) || CURRENT.intendedKw > 0;
        intent = (CURRENT.keepKw < CURRENT.grantedKw -> 0 : intent)
    }
    reachable = (BUG == UNANSWERED_IS_FRESH -> ALL_PLEDGES & ~overdue : fresh);
    selectPledges(round, claims[limitClaim].grantedKw, reachable);
    if
    :: isReady && selected != 0 -> checkSelection(round, selected); checkExclusions(round, possible); decideRound(round, selected)
    :: else -> intent = (isContended -> intent : 0); requestGrants(round, possible, intent); probeStaleOwners(round)
    fi
}

inline evaluateViability(round) {
    reachable = ALL_PLEDGES & ~(phase[round] == ATTEMPT -> 0 : overdue);
    selectPledges(round, claims[limitClaim].expectedKw, reachable);
    if
    :: selected == 0 -> phase[round] = PARKED; requestGrants(round, 0, 0)
    :: selected != 0 && phase[round] == PARKED -> phase[round] = ATTEMPT; requestEvaluation(round)
    :: else -> continueAttempt(round)
    fi
}

/* Applies the first matching rule. One that changes the state requests another evaluation. */
inline applyRule(round) {
    if
    :: phase[round] == OPEN -> possible = (HAS(earlyRequestedRounds, round) -> homeActive : 0); requestGrants(round, possible, 0)
    :: phase[round] != OPEN && !IS_DECIDED(round) ->
        selectPledges(round, claims[limitClaim].attainableKw, ALL_PLEDGES);
        if
        :: selected == 0 ->
            selectPledges(round, minFreeKw[limitClaim], ALL_PLEDGES);
            CHECK(JUSTIFIED_ABORT, selected == 0);
            decideRound(round, 0)
        :: else -> evaluateViability(round)
        fi
    :: else
    fi
}

inline evaluateRound(round) {
    do
    :: HAS(dueRounds, round) ->
        dueRounds = dueRounds & ~BIT(round);
        applyRule(round)
    :: else -> break
    od;
    if
    :: phase[round] == FINALIZED -> evaluateDecidedRound(round)
    :: phase[round] == GRACE_ELAPSED ->
        selectPledges(round, claims[limitClaim].grantedKw, fresh);
        CHECK(PROMPT_DECISION, selected == 0)
    :: else
    fi
}
