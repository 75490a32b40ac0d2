/*
 * The safety of pooled grants: one resource with two time slots and one energy budget, its owner, and two homes with one
 * pool each. docs/protocol.md has the rules, and model/README.md the two in which the implementation differs.
 *
 * Each round has one shared pledge. A home selects, deselects and aborts rounds arbitrarily, and the owner grants in any
 * order, so the result holds for every priority rule and every condition.
 */
#include "configuration.pml"
#include "pool-state.pml"
#include "pool-home.pml"
#include "pool-owner.pml"

/* A round that is not in CANCELLABLE_ROUNDS expires only when no other step is enabled. */
#define ROUND_STEPS(round) \
    :: d_step { IS_SELECTABLE(round) -> selectRound(round) } \
    :: d_step { IS_POOLED(round) && HAS(selected, round) && deselectionCount < MAX_DESELECTION_COUNT -> \
        deselectionCount++; deselectRound(round) } \
    :: d_step { MAY_FINALIZE(round) -> finalizeRound(round) } \
    :: d_step { IS_PROVEN_TAKEN(round) -> abortAsTaken(round) } \
    :: d_step { IS_OPEN(round) && HAS(CANCELLABLE_ROUNDS, round) -> endRound(round) } \
    :: timeout && IS_OPEN(round) -> d_step { endRound(round) } \
    :: d_step { IS_CALLABLE(round) -> ADD(calledAtHome, round); SEND_TO_OWNER(HOME(round), CALL, round) } \
    :: d_step { IS_CALLABLE(round) -> ADD(releasedAtHome, round); SEND_TO_OWNER(HOME(round), RELEASE, round) } \
    :: d_step { MAY_DECLINE(round) -> declinePledge(round) } \
    :: d_step { HAS(unendedHolds, round) -> endHold(round); skip }

#define POOL_STEPS(pool) \
    :: d_step { !homePools[pool].closed && HAS_EARLY_REQUESTS -> passDeadline(pool) } \
    :: d_step { unflushed & ROUNDS_OF_HOME(pool) -> flushOutcomes(pool) } \
    :: d_step { MAY_COMPLETE(pool) -> completePool(pool) } \
    :: d_step { nempty(toHome[pool]) -> receiveAtHome(pool) } \
    :: d_step { nempty(toOwner[pool]) -> receiveAtOwner(pool) } \
    :: d_step { MAY_GRANT(pool, 0) -> ownerPools[pool].granted[0]++ } \
    :: d_step { MAY_GRANT(pool, 1) -> ownerPools[pool].granted[1]++ } \
    :: d_step { IS_REPORT_DUE(pool) && len(toHome[pool]) < MAX_REPORTS_IN_FLIGHT -> sendReport(pool) } \
    :: d_step { pool == RETIRABLE_HOME && !retired -> retireHome(pool); skip } \
    :: d_step { BUG == OVERDUE_POOL_RECLAIMED && !ownerPools[pool].overdue -> ownerPools[pool].overdue = true }

/* What the homes count on, in any round that has finalized. */
#define COUNTED_KW(slot) (SUM_KW(finalized & ~releasedAtHome & ~FAULTY_ROUNDS, slot) + \
    SUM_KW(accepted & FAULTY_ROUNDS, slot) + FIRM_HELD_KW(slot))
#define HAS_NO_DOUBLE_COUNT(slot) (COUNTED_KW(slot) <= CAPACITY_KW && USED_KW(slot) <= CAPACITY_KW)
#define IS_BOUNDED(pool, slot) (OWNER_HELD_KW(pool, slot) + ownerPools[pool].committed[slot] <= \
    SUM_KW(everSelected & ROUNDS_OF_POOL(pool), slot))
#define IS_QUIESCENT(pool) (len(toOwner[pool]) == 0 && len(toHome[pool]) == 0 && !(unflushed & ROUNDS_OF_HOME(pool)) && \
    !IS_REPORT_DUE(pool) && !MAY_GRANT(pool, 0) && !MAY_GRANT(pool, 1) && !IS_RETIRED(pool) && pool != FAULTY_HOME)
#define IS_SERVED(pool, slot) (HOME_HELD_KW(pool, slot) >= DEMAND_KW(pool, slot) || !HAS_FREE_KW(slot))
#define IS_EXACT(pool, slot) \
    (OWNER_HELD_KW(pool, slot) <= DEMAND_KW(pool, slot) + SUM_KW(rejected & ROUNDS_OF_POOL(pool), slot))
#define IN_BOTH_SLOTS(predicate, pool) (predicate(pool, 0) && predicate(pool, 1))

inline checkPool(pool) {
    CHECK(BOUNDED_HOLD, IN_BOTH_SLOTS(IS_BOUNDED, pool));
    if
    :: IS_QUIESCENT(pool) ->
        CHECK(SERVED_REQUEST, IN_BOTH_SLOTS(IS_SERVED, pool));
        CHECK(NO_LEAKED_HOLD, IN_BOTH_SLOTS(IS_EXACT, pool))
    :: else
    fi
}

inline checkProperties() {
    CHECK(NO_DOUBLE_COUNT, HAS_NO_DOUBLE_COUNT(0) && HAS_NO_DOUBLE_COUNT(1));
    CHECK(NO_DOUBLE_ENERGY, COUNTED_KW(0) + COUNTED_KW(1) <= BUDGET_KWH && USED_KWH <= BUDGET_KWH);
    checkPool(0);
    checkPool(1)
}

/* Granted kW that were declined end as consumed kW, or in an outcome of their pool. Only pool 0 has declines. */
#define KEEPS_DECLINE(slot) \
    (!HAS(declinedSlots, slot) || consumed[slot] + SUM_KW((accepted | rejected) & ROUNDS_OF_POOL(0), slot) > 0)

inline checkFinalState() {
    CHECK(NO_LEAKED_HOLD, decided == ALL_ROUNDS && (retired ||
        (!claimGranted && !(accepted & STANDBY_ROUNDS & ~calledAtOwner & ~releasedAtOwner))));
    CHECK(CONSUMED_DECLINE, KEEPS_DECLINE(0) && KEEPS_DECLINE(1))
}

active proctype pools() {
    d_step { initializePool(0); initializePool(1) };
    do
    :: atomic {
        if
        ROUND_STEPS(0)
        ROUND_STEPS(1)
        ROUND_STEPS(2)
        POOL_STEPS(0)
        POOL_STEPS(1)
        :: d_step { MAY_GRANT_CLAIM -> grantClaim() }
        :: d_step { MAY_HOLD_FIRM -> holdFirmPledge() }
        :: d_step { firmState == HELD -> firmState = WITHDRAWN }
        :: timeout && decided == ALL_ROUNDS -> checkFinalState(); break
        fi;
        skip; /* Spin allows no jump into a d_step. */
        d_step { checkProperties() }
    }
    od
}
