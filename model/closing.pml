/*
 * The closing protocol: every interleaving of messages, evaluations, lock passes, commands, timeouts and stale answers.
 * model/run supplies configuration.pml, BUG and PROPERTY. See docs/model.md.
 */

#include "sets.pml"
#include "bugs.pml"
#include "configuration.pml"

#ifndef MAX_STALE_ANSWER_COUNT
#define MAX_STALE_ANSWER_COUNT 0
#endif

#include "state.pml"
#include "properties.pml"
#include "confirmation.pml"
#include "settlement.pml"
#include "round.pml"
#include "early.pml"
#include "evaluation.pml"
#include "escrow.pml"
#include "effects.pml"
#include "participation.pml"

/*
 * MAX_EARLY_TIMEOUT_COUNT timers may expire at any moment, as they do when a peer is slow or cut off. Further ones expire only
 * when no other step is possible, which is what Promela's `timeout` means. The search also covers the runs without
 * timers, which must complete by messages alone.
 */
#define MAY_TIME_OUT (timersEnabled && (earlyTimeoutCount < MAX_EARLY_TIMEOUT_COUNT || timeout))
#define IS_TIMING(position) \
    ((position < ROUND_COUNT && phase[position % ROUND_COUNT] == ATTEMPT) || \
    (position < PLEDGE_COUNT && lockState[position % PLEDGE_COUNT] == QUEUED))
#define IS_ANY_TIMER_RUNNING (IS_TIMING(0) || IS_TIMING(1) || IS_TIMING(2) || IS_TIMING(3) || IS_TIMING(4) || IS_TIMING(5))

inline countTimeout() {
    earlyTimeoutCount = (earlyTimeoutCount < MAX_EARLY_TIMEOUT_COUNT -> earlyTimeoutCount + 1 : earlyTimeoutCount)
}

/* Evaluation is a step of its own, so a block may hold any number of messages before it. */
proctype Round(byte round) {
end:
    do
    :: d_step { phase[round] == OPEN -> checkBeforeDeadline(); phase[round] = ATTEMPT; requestEvaluation(round) }
    :: d_step { HAS(dueRounds, round) -> evaluateRound(round) }
    :: atomic {
        phase[round] == ATTEMPT && MAY_TIME_OUT ->
        countTimeout();
        phase[round] = GRACE_ELAPSED;
        requestEvaluation(round)
    }
    :: atomic { phase[round] != OPEN && IS_AWAITING(round) && MAY_TIME_OUT -> countTimeout(); timeOutConfirmation(round) }
    :: d_step { MAY_PRECOMMIT(round) -> tryPrecommit(round) }
    /* The window ends, by the home's clock. */
    :: d_step {
        faultsEnabled && HAS(expirableRounds & ~endedRounds, round) && phase[round] != OPEN && !IS_DECIDED(round) ->
        endedRounds = endedRounds | BIT(round);
        requestEvaluation(round)
    }
    /* A cancellation, or decide_by, which a round that precommits does not have. */
    :: d_step {
        faultsEnabled && HAS(cancellableRounds, round) && phase[round] < (BUG == CANCEL_AFTER_DECISION -> ABORTED : FINALIZED) &&
                (!HAS_PRECOMMITTED(round) || BUG == CANCEL_AFTER_PRECOMMIT) ->
        decideRound(round, ABORTED)
    }
    od
}

/* An answer's age and a participant's clock may change at any moment, but matter only to the steps that read them. */
#define MAY_BECOME_STALE(round, organization) \
    (staleAnswerCount < MAX_STALE_ANSWER_COUNT && (PLEDGES_OF(round, organization) & FRESH & ~homePledges) != 0 && \
    phase[round] != OPEN && (HAS(dueRounds, round) || HAS_LOCKS_TO_PRECOMMIT(round)))
#define MAY_END_WINDOW(round, organization) \
    (HAS(expirableRounds, round) && (PLEDGES_OF(round, organization) & homeCommitted & ~windowEnded) != 0 && \
    (toEscrow[STREAM(round, organization)] ? [OUTCOME, _, _, _] || toEscrow[STREAM(round, organization)] ? [ACTIVATE, _, _, _]))

proctype Link(byte round; byte organization) {
end:
    do
    :: d_step { nempty(toHome[STREAM(round, organization)]) -> receiveAtHome(round, organization) }
    :: d_step { nempty(toEscrow[STREAM(round, organization)]) -> receiveAtEscrow(round, organization); skip }
    :: d_step { MAY_ASK_EARLY(round, organization) -> askEarly(round, organization); skip }
    :: d_step { MAY_BECOME_STALE(round, organization) -> staleAnswerCount++; stale = stale | PLEDGES_OF(round, organization) }
    :: d_step { MAY_END_WINDOW(round, organization) -> windowEnded = windowEnded | PLEDGES_OF(round, organization) }
    od
}

proctype Escrow(byte organization) {
end:
    do
    :: d_step { HAS(dueOrganizations, organization) -> runLockPass(organization) }
    od
}

proctype Pledge(byte pledge) {
end:
    do
    :: d_step { MAY_SUBMIT(pledge) -> submitPledge(pledge); skip }
    :: d_step { MAY_WITHDRAW(pledge) -> withdrawPledge(pledge) }
    :: d_step { faultsEnabled && MAY_DECLINE(pledge) -> declinePledge(pledge); skip }
    :: atomic { MAY_EXPIRE(pledge) && MAY_TIME_OUT -> d_step { countTimeout(); expireQueueTime(pledge); skip } }
    od
}

/*
 * Declines, cancellations and the window's end may stop whenever the actors are idle. Otherwise every run would end with
 * all of them, which would hide a deadlock or a missing notice.
 */
proctype Faults() {
end:
    d_step { (declinable | cancellableRounds | expirableRounds) != 0 && IS_IDLE -> faultsEnabled = false }
}

init {
    atomic {
        d_step {
            configure();
            computeTables();
            submitted = acceptedAtStart;
            accepted = acceptedAtStart;
            homeAccepted = acceptedAtStart;
            for (current : 0 .. PLEDGE_COUNT - 1) {
                heldKw[current] = (HAS(acceptedAtStart, current) -> kw[current] : 0)
            }
            skip
        }
        if
        :: timersEnabled = false
        :: timersEnabled = true
        fi;
        run Faults();
        for (current : 0 .. ROUND_COUNT - 1) {
            run Round(current);
            for (other : 0 .. ORGANIZATION_COUNT - 1) {
                run Link(current, other)
            }
        }
        for (current : 0 .. ORGANIZATION_COUNT - 1) {
            run Escrow(current)
        }
        for (current : 0 .. PLEDGE_COUNT - 1) {
            run Pledge(current)
        }
    }
    atomic { timeout && (!timersEnabled || !IS_ANY_TIMER_RUNNING) -> d_step { checkFinalState() } }
}
