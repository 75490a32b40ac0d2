/* The round actor. An assertion here is a check that the implementation reports as InvalidMessage. */

/* Sends each owner its part of `pledges`, and of the two further sets. */
inline sendToOwners(round, messageKind, pledges, secondSet, thirdSet) {
    for (receiver : 0 .. ORGANIZATION_COUNT - 1) {
        set = pledgesOfOrganization[receiver];
        if
        :: ((pledges) & set) != 0 ->
            sendMessage(toEscrow[STREAM(round, receiver)], messageKind, (pledges) & set, (secondSet) & set, (thirdSet) & set)
        :: else
        fi
    }
}

/* ParticipantMessages.decideEvent and RoundActor.applyEvent. OFFER and WITHDRAW carry a pledge's index. */
inline receiveAtHome(round, organization) {
    toHome[STREAM(round, organization)] ? kind, first, second, third;
    if
    :: kind == OFFER && phase[round] == OPEN ->
        homeAccepted = homeAccepted | BIT(first);
        homeWithdrawn = homeWithdrawn | (replaces[first] == NONE -> 0 : BIT(replaces[first]));
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_ACCEPTED, first, 0, 0)
    :: kind == OFFER && phase[round] != OPEN ->
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_REFUSED, first, 0, 0)
    :: kind == WITHDRAW ->
        assert(HAS(homeAccepted & ~homeWithdrawn, first));
        if
        :: phase[round] == OPEN || BUG == LATE_WITHDRAWAL_ACCEPTED ->
            homeWithdrawn = homeWithdrawn | BIT(first);
            sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_ACCEPTED, first, 0, 0)
        :: else -> sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_REFUSED, first, 0, 0)
        fi
    :: kind == VOTES && !IS_DECIDED(round) ->
        assert(IS_SUBSET(first | second | third, outstanding));
        outstanding = outstanding & ~(first | second | third);
        ready = ready | first;
        taken = taken | third;
        dueRounds = dueRounds | BIT(round)
    :: kind == RECALL && !IS_DECIDED(round) ->
        recalled = recalled | (first & ready & ~(BUG == PRECOMMIT_RECALLED -> 0 : homePrecommitted));
        dueRounds = dueRounds | BIT(round)
    :: kind == APPLIED ->
        assert((homeApplied & first) == 0 && second == (homeCommitted & first));
        homeApplied = homeApplied | first;
        dueRounds = dueRounds | BIT(round)
    :: else /* A vote or a recall crossed the outcome. */
    fi
}

/* RoundMessages.sendOutcome. An organization without an accepted pledge gets the outcome too. */
inline decideRound(round, status) {
    phase[round] = status;
    dueRounds = dueRounds | BIT(round);
    for (receiver : 0 .. ORGANIZATION_COUNT - 1) {
        set = PLEDGES_OF(round, receiver);
        if
        :: set != 0 ->
            sendMessage(toEscrow[STREAM(round, receiver)], OUTCOME, homeAccepted & set, homeCommitted & set, homeDeferred & set)
        :: else
        fi
    }
    /* Nothing reads these again, and clearing them merges equivalent states. */
    outstanding = outstanding & ~pledgesOfRound[round];
    recalled = recalled & ~pledgesOfRound[round];
    taken = taken & ~pledgesOfRound[round]
}

/* Outcomes.finalizeRound and Outcomes.findDeferred. */
inline finalizeRound(round) {
    homeCommitted = homeCommitted | finalSet;
    confirmed = solve[finalSet & ready];
    for (other : 0 .. ORGANIZATION_COUNT - 1) {
        set = finalSet & pledgesOfOrganization[other];
        homeDeferred = homeDeferred | (BUG == NO_DEFERRAL -> 0 : set & ~solve[confirmed | set])
    }
    checkDecision(round);
    decideRound(round, FINALIZED)
}

/*
 * RoundEvaluation.tryPrecommit. The implementation takes this step only after a BUSY vote. The model has no such vote,
 * and may take it, or not, whenever the other conditions hold.
 */
#define CARRYING(round) solve[pledgesOfRound[round] & ready]
#define MAY_PRECOMMIT(round) \
    (phase[round] == ATTEMPT && !HAS(dueRounds, round) && (CARRYING(round) & ~firm & ~homePrecommitted) != 0 && \
    (MEETS_TARGET(round, CARRYING(round)) || BUG == PRECOMMIT_BELOW_TARGET))

inline precommitLocks(round) {
    changed = CARRYING(round) & ~firm & ~homePrecommitted;
    homePrecommitted = homePrecommitted | changed;
    sendToOwners(round, PRECOMMIT, changed, 0, 0)
}

/* RoundEvaluation.decideSettlement and Outcomes.findActivated. */
inline settleRound(round) {
    finalSet = homeCommitted & pledgesOfRound[round];
    changed = homeDeferred & solve[solve[finalSet & ready] | (finalSet & homeApplied)];
    homeDeferred = homeDeferred & ~changed;
    sendToOwners(round, ACTIVATE, changed, 0, 0);
    if
    :: (pledgesOfRound[round] & (homeDeferred | (homeAccepted & ~homeApplied))) == 0 ->
        settledRounds = settledRounds | BIT(round)
    :: else
    fi
}

/* RoundHost.fireTimers: applies the first rule of docs/protocol.md that matches, until none does. */
inline evaluateRound(round) {
    do
    :: IS_DECIDED(round) -> settleRound(round); break
    :: else ->
        first = pledgesOfRound[round] & homeAccepted & ~homeWithdrawn;
        possible = solve[first & ~taken];
        idle = possible & ~outstanding & ~ready;
        second = pledgesOfRound[round] & ready;
        carrying = solve[second];
        finalSet = solve[(first & firm) | second];
        if
        :: !MEETS_TARGET(round, possible) -> decideRound(round, ABORTED)
        :: MEETS_TARGET(round, possible) && phase[round] == PARKED ->
            if
            :: MEETS_TARGET(round, solve[second | idle]) -> phase[round] = ATTEMPT
            :: else ->
                ready = ready & ~second;
                recalled = recalled & ~second;
                sendToOwners(round, RELEASE, second & ~firm, 0, 0);
                break
            fi
        :: MEETS_TARGET(round, possible) && phase[round] != PARKED && idle != 0 ->
            outstanding = outstanding | idle;
            sendToOwners(round, PREPARE, idle, 0, 0)
        :: else ->
            if
            :: MEETS_TARGET(round, carrying) && (phase[round] == GRACE_ELAPSED ||
                    (IS_SUBSET(possible, firm | ready) && (finalSet & ready) == carrying)) ->
                finalizeRound(round)
            :: !MEETS_TARGET(round, carrying) && phase[round] == GRACE_ELAPSED -> phase[round] = PARKED
            :: else ->
                changed = pledgesOfRound[round] & recalled;
                ready = ready & ~changed;
                recalled = recalled & ~changed;
                outstanding = outstanding | changed;
                sendToOwners(round, REQUEUE, changed, 0, 0);
                break
            fi
        fi
    od;
    dueRounds = dueRounds & ~BIT(round)
}
