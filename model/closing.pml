/*
 * The closing protocol: every interleaving of messages, evaluations, grant passes, commands, timeouts and stale answers.
 * model/run supplies configuration.pml, BUG and PROPERTY. See README.md.
 */

#include "sets.pml"
#include "bugs.pml"
#include "configuration.pml"
#include "state.pml"
#include "properties.pml"
#include "locks.pml"
#include "grants.pml"
#include "owner.pml"
#include "home.pml"
#include "evaluation.pml"
#include "retirement.pml"

/* Up to maxTimeoutCount timers expire, at any moment. From then on, the run must complete by messages alone. */
#define MAY_TIME_OUT (faultsEnabled && timeoutCount < maxTimeoutCount)

inline yieldClaim(round, organization) {
    yieldedRounds = yieldedRounds | BIT(round);
    claims[CLAIM(round, organization)].isYielded = true;
    requestEvaluation(round)
}

/* Evaluation is a step of its own, so a block may hold any number of messages before it. */
proctype Round(byte round) {
end:
    do
    :: d_step {
        phase[round] == OPEN && HAS(earlyRounds & ~earlyRequestedRounds, round) ->
        earlyRequestedRounds = earlyRequestedRounds | BIT(round);
        requestEvaluation(round);
        probeStaleOwners(round);
        skip
    }
    :: d_step {
        phase[round] == OPEN ->
        phase[round] = ATTEMPT;
        earlyRequestedRounds = earlyRequestedRounds & ~BIT(round);
        requestEvaluation(round);
        checkCapacity()
    }
    :: d_step { HAS(dueRounds, round) -> evaluateRound(round); skip }
    :: d_step {
        phase[round] == ATTEMPT && MAY_TIME_OUT ->
        timeoutCount++;
        phase[round] = GRACE_ELAPSED;
        requestEvaluation(round)
    }
    /* Unlike the timeouts, the cutoff of an expiring round always comes. */
    :: d_step {
        phase[round] == ATTEMPT && HAS(expiringRounds & ~pastCutoffRounds, round) && BUG != NO_CUTOFF ->
        pastCutoffRounds = pastCutoffRounds | BIT(round);
        requestEvaluation(round)
    }
    /* Yields: the prediction is arbitrary, and a yield ends at any moment. A round yields once. */
    :: d_step { phase[round] == ATTEMPT && HAS(yieldingRounds & ~yieldedRounds, round) -> yieldClaim(round, 0) }
    :: d_step { phase[round] == ATTEMPT && HAS(yieldingRounds & ~yieldedRounds, round) -> yieldClaim(round, ORGANIZATION_COUNT - 1) }
    :: d_step {
        claims[CLAIM(round, 0)].isYielded || claims[CLAIM(round, ORGANIZATION_COUNT - 1)].isYielded ->
        claims[CLAIM(round, 0)].isYielded = false;
        claims[CLAIM(round, ORGANIZATION_COUNT - 1)].isYielded = false;
        requestEvaluation(round)
    }
    /* A cancellation or an expiry. */
    :: d_step { faultsEnabled && HAS(cancellableRounds, round) && !IS_DECIDED(round) -> decideRound(round, 0) }
    od
}

proctype Link(byte claim) {
end:
    do
    :: d_step { nempty(toHome[claim]) -> deliverToHome(claim) }
    :: d_step { nempty(toOwner[claim]) -> deliverToOwner(claim) }
    /* Either admin retires the other side, which keeps running. */
    :: d_step { faultsEnabled && HAS(retirableClaims & ~retiredByOwner, claim) -> retireHome(claim) }
    :: d_step { faultsEnabled && HAS(retirableClaims & ~retiredByHome, claim) -> retireOwner(claim) }
    :: d_step { IS_WAITING(claim) && MAY_TIME_OUT -> timeoutCount++; expireRequest(claim) }
    :: d_step {
        (claimPledges[claim] & probed & ~overdue) != 0 && !IS_DECIDED(ROUND_OF(claim)) && MAY_TIME_OUT ->
        timeoutCount++;
        overdue = overdue | claimPledges[claim];
        requestEvaluation(ROUND_OF(claim))
    }
    /* An answer's age matters only to an evaluation. */
    :: d_step {
        (claimPledges[claim] & fresh) != 0 && HAS(dueRounds, ROUND_OF(claim)) && staleCount < maxStaleCount ->
        staleCount++;
        fresh = fresh & ~claimPledges[claim]
    }
    od
}

proctype Resource(byte organization) {
end:
    do
    :: d_step { HAS(dueOrganizations, organization) -> runLockPass(organization); runGrantPass(organization); repeatPassIfDemandsChanged(organization) }
    od
}

/* A withdrawal has no effect until the home accepts it, so the model starts there. */
proctype Pledge(byte claim; byte pledge) {
end:
    do
    :: d_step { faultsEnabled && HAS(declinable & ~(declined | withdrawn), pledge) -> declinePledge(claim, pledge) }
    :: d_step {
        HAS(withdrawable & homeActive, pledge) && phase[ROUND_OF(claim)] == OPEN ->
        homeActive = homeActive & ~BIT(pledge);
        sendToOwner(claim, WITHDRAWN, BIT(pledge), 0, 0, false);
        requestEvaluation(ROUND_OF(claim))
    }
    od
}

#define IS_LINK_IDLE(claim) (len(toHome[claim % CLAIM_COUNT]) + len(toOwner[claim % CLAIM_COUNT]) == 0)

/* Faults and timeouts may stop whenever the actors are idle. Otherwise one of them could end a deadlock, and hide it. */
proctype Faults() {
end:
    d_step {
        (declinable | cancellableRounds | retirableClaims | (maxTimeoutCount - timeoutCount)) != 0 && (dueRounds | dueOrganizations) == 0 &&
            IS_LINK_IDLE(0) && IS_LINK_IDLE(1) && IS_LINK_IDLE(2) && IS_LINK_IDLE(3) ->
        faultsEnabled = false
    }
}

init {
    byte claim, index;
    atomic {
        d_step {
            configure();
            computeTables();
            homeActive = ALL_PLEDGES;
            for (claim : 0 .. CLAIM_COUNT - 1) {
                takenKw[claim] = sumKw[claimPledges[claim] & ~sharedPledges];
                claims[claim].expectedKw = SHARED_KW(claim, ALL_PLEDGES);
                claims[claim].attainableKw = SHARED_KW(claim, ALL_PLEDGES);
                minFreeKw[claim] = SHARED_KW(claim, ALL_PLEDGES)
            }
            skip
        }
        run Faults();
        for (index : 0 .. ROUND_COUNT - 1) { run Round(index) }
        for (index : 0 .. ORGANIZATION_COUNT - 1) {
            run Resource(index);
            if
            :: HAS(lockedOrganizations, index) -> run Lock(index)
            :: else
            fi
        }
        for (claim : 0 .. CLAIM_COUNT - 1) {
            run Link(claim);
            for (index : 0 .. PLEDGE_COUNT - 1) {
                if
                :: HAS(claimPledges[claim] & (declinable | withdrawable), index) -> run Pledge(claim, index)
                :: else
                fi
            }
        }
    }
    atomic { timeout -> d_step { checkFinalState() } }
}
