/*
 * The closing protocol: every interleaving of messages, evaluations, lock passes, commands and timeouts.
 * model/run supplies configuration.pml and BUG. See docs/model.md.
 */

#define NO_BUG 0
#define NO_RECALL 1
#define BLOCKED_RIVAL_PASSED 2
#define LOCK_RELEASED_ON_TIMEOUT 3
#define NO_IDLE_VOTE 4
#define TAKEN_BY_A_LOCK 5
#define ONLY_EQUAL_WINDOWS_COMPETE 6
#define FIRM_PLEDGE_IGNORES_SHARED 7
#define WITHDRAWAL_RELEASES_EARLY 8
#define LATE_WITHDRAWAL_ACCEPTED 9
#define REPLACEMENT_RELEASES_EARLY 10
#define CANCEL_AFTER_DECISION 11
#define NO_DEFERRAL 12
#define PRECOMMIT_BELOW_TARGET 13
#define PRECOMMIT_RECALLED 14
#define CANCEL_AFTER_PRECOMMIT 15

#include "sets.pml"
#include "configuration.pml"
#include "state.pml"
#include "properties.pml"
#include "round.pml"
#include "escrow.pml"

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
    :: d_step { phase[round] == OPEN -> phase[round] = ATTEMPT; dueRounds = dueRounds | BIT(round) }
    :: d_step { HAS(dueRounds, round) -> evaluateRound(round) }
    :: atomic {
        phase[round] == ATTEMPT && MAY_TIME_OUT ->
        countTimeout();
        phase[round] = GRACE_ELAPSED;
        dueRounds = dueRounds | BIT(round)
    }
    /* The step has no effect on the evaluation, so it need not make the round due. */
    :: d_step { MAY_PRECOMMIT(round) -> precommitLocks(round); skip }
    /* A cancellation, or decide_by, which a round that precommits does not have. */
    :: d_step {
        HAS(cancellableRounds, round) && phase[round] < (BUG == CANCEL_AFTER_DECISION -> ABORTED : FINALIZED) &&
                ((homePrecommitted & pledgesOfRound[round]) == 0 || BUG == CANCEL_AFTER_PRECOMMIT) ->
        decideRound(round, ABORTED)
    }
    od
}

proctype Link(byte round; byte organization) {
end:
    do
    :: d_step { nempty(toHome[STREAM(round, organization)]) -> receiveAtHome(round, organization) }
    :: d_step { nempty(toEscrow[STREAM(round, organization)]) -> receiveAtEscrow(round, organization); skip }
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
    :: atomic { MAY_EXPIRE(pledge) && MAY_TIME_OUT -> d_step { countTimeout(); expireQueueTime(pledge); skip } }
    od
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
