/* The owner of pools.pml. */

#define IS_RETIRED(home) (retired && (home) == RETIRABLE_HOME)
#define OWNER_HELD_KW(pool, slot) \
    (ownerPools[pool].granted[slot] - ownerPools[pool].released[slot] - ownerPools[pool].committed[slot])
#define POOLED_KW(slot) \
    (!ownerPools[0].overdue * OWNER_HELD_KW(0, slot) + !ownerPools[1].overdue * OWNER_HELD_KW(1, slot))
#define FIRM_HELD_KW(slot) ((firmState == HELD) * FIRM_KW(slot))
#define RESERVED_ROUNDS (accepted & ~releasedAtOwner & ~unendedHolds & \
    ~(BUG == STANDBY_NOT_HELD -> STANDBY_ROUNDS & ~calledAtOwner : 0))
#define TAKEN_KW(slot) (SUM_KW(RESERVED_ROUNDS, slot) + consumed[slot] + FIRM_HELD_KW(slot))
#define UNPOOLED_KW(slot) (TAKEN_KW(slot) + claimGranted * KW(CLAIM_ROUND, slot))
#define USED_KW(slot) (UNPOOLED_KW(slot) + POOLED_KW(slot))
#define USED_KWH (USED_KW(0) + USED_KW(1))
#define HAS_FREE_KW(slot) (USED_KW(slot) < CAPACITY_KW && \
    (BUG == POOL_ENERGY_IGNORED -> UNPOOLED_KW(0) + UNPOOLED_KW(1) : USED_KWH) < BUDGET_KWH)
#define FITS_FREE(kw0, kw1, ignoresPools) (USED_KW(0) - (ignoresPools) * POOLED_KW(0) + (kw0) <= CAPACITY_KW && \
    USED_KW(1) - (ignoresPools) * POOLED_KW(1) + (kw1) <= CAPACITY_KW && \
    USED_KWH - (ignoresPools) * (POOLED_KW(0) + POOLED_KW(1)) + (kw0) + (kw1) <= BUDGET_KWH)
#define IS_ACTIVE(pool) (ROUNDS_OF_POOL(pool) && !ownerPools[pool].complete && !IS_RETIRED(pool))
#define UNDECIDED_KW(pool, slot) SUM_KW(ROUNDS_OF_POOL(pool) & ~applied, slot)
#define MAY_GRANT(pool, slot) (IS_ACTIVE(pool) && OWNER_HELD_KW(pool, slot) < UNDECIDED_KW(pool, slot) && \
    ownerPools[pool].requested[slot] > \
    (REQUESTS_NET_AMOUNT -> OWNER_HELD_KW(pool, slot) : ownerPools[pool].granted[slot]) && HAS_FREE_KW(slot))
#define MAY_GRANT_CLAIM (claimRequested && !claimGranted && \
    FITS_FREE(KW(CLAIM_ROUND, 0), KW(CLAIM_ROUND, 1), BUG == CLAIM_IGNORES_POOLS))
#define MAY_HOLD_FIRM (FIRM_KW(0) + FIRM_KW(1) > 0 && firmState == 0 && \
    FITS_FREE(FIRM_KW(0), FIRM_KW(1), BUG == FIRM_IGNORES_POOLS))
#define MAY_DECLINE(round) HAS(DECLINABLE_ROUNDS & ~declinedAtOwner & ~applied, round)

/* What the pool's `committed` can reach. The kW that it has already committed count as free. */
#define UNATTAINABLE_KW(pool, slot) (TAKEN_KW(slot) + ownerPools[1 - pool].declined[slot] - \
    (BUG == OWN_USE_SUBTRACTED_TWICE -> 0 : ownerPools[pool].committed[slot]))
#define ATTAINABLE_KW(pool, slot) MIN(CAPACITY_KW - UNATTAINABLE_KW(pool, slot), \
    UNDECIDED_KW(pool, slot) + (BUG == CLIP_OMITS_COMMITTED -> 0 : ownerPools[pool].committed[slot]))
#define ATTAINABLE_KWH(pool) (BUDGET_KWH - UNATTAINABLE_KW(pool, 0) - UNATTAINABLE_KW(pool, 1))
#define IS_SLOT_CHANGED(pool, slot) (ownerPools[pool].granted[slot] != ownerPools[pool].reportedGranted[slot] || \
    ATTAINABLE_KW(pool, slot) != ownerPools[pool].reported.kw[slot])
#define IS_REPORT_DUE(pool) (IS_ACTIVE(pool) && (IS_SLOT_CHANGED(pool, 0) || IS_SLOT_CHANGED(pool, 1) || \
    ATTAINABLE_KWH(pool) != ownerPools[pool].reported.kwh || ownerPools[pool].closed != ownerPools[pool].reportedClosed))

#define LOWER_LIMIT(field) ownerPools[pool].lowest.field = (BUG == ONLY_LATEST_LIMIT_KEPT -> \
    ownerPools[pool].reported.field : MIN(ownerPools[pool].lowest.field, ownerPools[pool].reported.field))

inline sendReport(pool) {
    FOR_EACH_SLOT {
        ownerPools[pool].reportedGranted[slotIndex] = ownerPools[pool].granted[slotIndex];
        ownerPools[pool].reported.kw[slotIndex] = ATTAINABLE_KW(pool, slotIndex)
    };
    ownerPools[pool].reported.kwh = ATTAINABLE_KWH(pool);
    ownerPools[pool].reportedClosed = ownerPools[pool].closed;
    if :: ownerPools[pool].closed -> LOWER_LIMIT(kw[0]); LOWER_LIMIT(kw[1]); LOWER_LIMIT(kwh) :: else fi;
    toHome[pool] ! REPORT, ownerPools[pool].granted[0], ownerPools[pool].granted[1], ownerPools[pool].reported.kw[0],
        ownerPools[pool].reported.kw[1], ownerPools[pool].reported.kwh, ownerPools[pool].closed
}

/* Releases `amount` in the slot `slotIndex`. Declined kW leave first, and stay consumed. */
inline releaseAmount(pool) {
    consumedAmount = MIN(amount, ownerPools[pool].declined[slotIndex]);
    ownerPools[pool].declined[slotIndex] = ownerPools[pool].declined[slotIndex] - consumedAmount;
    consumed[slotIndex] = consumed[slotIndex] + (BUG == DECLINED_POOL_RELEASED -> 0 : consumedAmount);
    ownerPools[pool].released[slotIndex] = ownerPools[pool].released[slotIndex] + amount
}

/* A complete pool keeps what the rounds that are undecided here could have committed. */
inline trimCompletePool(pool) {
    FOR_EACH_SLOT {
        amount = OWNER_HELD_KW(pool, slotIndex) - (BUG == COMPLETE_RELEASES_ALL -> 0 : SUM_KW(ROUNDS_OF_POOL(pool) &
            (~applied | unendedHolds) & ~(BUG == COMPLETE_DROPS_REJECTED -> rejected : 0), slotIndex));
        if :: ownerPools[pool].complete && amount > 0 && BUG != COMPLETE_IGNORED -> releaseAmount(pool) :: else fi
    }
}

inline receiveRequest(pool) {
    ownerPools[pool].closed = isClosed;
    FOR_EACH_SLOT {
        ownerPools[pool].requested[slotIndex] = first[slotIndex];
        amount = second[slotIndex] - ownerPools[pool].released[slotIndex];
        CHECK(ACCEPTED_OUTCOME, amount <= OWNER_HELD_KW(pool, slotIndex) || pool == FAULTY_HOME);
        if :: amount > 0 -> releaseAmount(pool) :: else fi;
        if
        :: BUG == EMPTY_POOL_DELETED && first[slotIndex] == second[slotIndex] && OWNER_HELD_KW(pool, slotIndex) == 0 ->
            ownerPools[pool].requested[slotIndex] = 0;
            ownerPools[pool].granted[slotIndex] = 0;
            ownerPools[pool].released[slotIndex] = 0
        :: else
        fi
    }
}

inline debitPool(pool, round) {
    FOR_EACH_SLOT {
        ownerPools[pool].committed[slotIndex] = ownerPools[pool].committed[slotIndex] + KW(round, slotIndex);
        amount = ownerPools[pool].declined[slotIndex];
        amount = amount - HAS(declinedAtOwner, round) * MIN(amount, KW(round, slotIndex));
        ownerPools[pool].declined[slotIndex] = MIN(amount, OWNER_HELD_KW(pool, slotIndex))
    }
}

/* Only the planted bugs postpone any of an outcome's accounting until the holds end. */
inline endHold(round) {
    REMOVE(unendedHolds, round);
    if :: BUG == DEBIT_AT_HOLD_END -> debitPool(HOME(round), round) :: else fi;
    trimCompletePool(HOME(round))
}

inline applyOutcome(pool, round) {
    if
    :: HAS(MALFORMED_ROUNDS, round) -> ADD(rejected, round)
    :: else ->
        if
        :: !IS_POOLED(round) ->
            CHECK(ACCEPTED_OUTCOME, claimGranted || !HAS(finalized, round));
            ADD(applied, round);
            accepted = accepted | (finalized & BIT(round));
            claimRequested = false;
            claimGranted = false
        :: IS_POOLED(round) && !HAS(finalized, round) -> ADD(applied, round)
        :: IS_POOLED(round) && HAS(finalized, round) && FITS(round, OWNER_HELD_KW(pool, 0), OWNER_HELD_KW(pool, 1), BUDGET_KWH) ->
            ADD(applied, round);
            ADD(accepted, round);
            if :: BUG == DEBIT_AT_HOLD_END || BUG == COMMITMENT_AT_HOLD_END -> ADD(unendedHolds, round) :: else fi;
            if :: BUG != DEBIT_AT_HOLD_END -> debitPool(pool, round) :: else fi
        :: else -> CHECK(ACCEPTED_OUTCOME, pool == FAULTY_HOME); ADD(rejected, round)
        fi
    fi
}

/* The most that the home can have committed when it decided the outcomes of this block. */
#define MAX_COMMITTED_KW(pool, slot) (ownerPools[pool].committed[slot] + SUM_KW(rejected & ROUNDS_OF_POOL(pool), slot))

/* The order of the indexes need not be the order of the decisions. */
inline applyOutcomes(pool) {
    for (roundIndex : 0 .. 2) {
        if :: HAS(first[0], roundIndex) -> applyOutcome(pool, roundIndex) :: else fi
    };
    for (roundIndex : 0 .. 2) {
        CHECK(CONFIRMED_LIMIT, !HAS(first[0] & taken & applied, roundIndex) ||
            !FITS_LIMIT(roundIndex, ownerPools[pool].lowest, MAX_COMMITTED_KW(pool, 0), MAX_COMMITTED_KW(pool, 1)))
    };
    trimCompletePool(pool)
}

inline releaseStandby(pool) {
    ADD(releasedAtOwner, first[0]);
    if
    :: BUG == STANDBY_RETURNS_TO_POOL ->
        FOR_EACH_SLOT {
            ownerPools[pool].committed[slotIndex] = ownerPools[pool].committed[slotIndex] - KW(first[0], slotIndex)
        }
    :: else
    fi
}

inline receiveAtOwner(pool) {
    toOwner[pool] ? kind, first[0], first[1], second[0], second[1], energy, isClosed;
    if
    :: IS_RETIRED(pool)
    :: else ->
        if
        :: kind == REQUEST -> receiveRequest(pool)
        :: kind == OUTCOMES -> applyOutcomes(pool)
        :: kind == COMPLETE -> ownerPools[pool].complete = true; trimCompletePool(pool)
        :: kind == CALL && HAS(accepted, first[0]) -> ADD(calledAtOwner, first[0])
        :: kind == RELEASE && HAS(accepted, first[0]) -> releaseStandby(pool)
        :: kind == CLAIM_REQUEST -> claimRequested = true
        :: else
        fi
    fi
}

inline declinePledge(round) {
    ADD(declinedAtOwner, round);
    FOR_EACH_SLOT {
        amount = MIN(KW(round, slotIndex), OWNER_HELD_KW(HOME(round), slotIndex) - ownerPools[HOME(round)].declined[slotIndex]);
        if :: amount > 0 -> ADD(declinedSlots, slotIndex) :: else fi;
        ownerPools[HOME(round)].declined[slotIndex] = ownerPools[HOME(round)].declined[slotIndex] + amount;
        if :: BUG == DECLINE_LOWERS_POOL -> releaseAmount(HOME(round)) :: else fi
    };
    SEND_TO_HOME(HOME(round), DECLINED, round)
}

inline grantClaim() {
    claimGranted = true;
    SEND_TO_HOME(HOME(CLAIM_ROUND), CLAIM_REPORT, CLAIM_ROUND)
}

inline holdFirmPledge() {
    firmState = HELD;
    homesClosedBesideFirm = homePools[0].closed | (homePools[1].closed << 1)
}

/* The home keeps running, and may commit all that the pool holds. */
inline retireHome(pool) {
    retired = true;
    FOR_EACH_SLOT {
        amount = OWNER_HELD_KW(pool, slotIndex);
        ownerPools[pool].declined[slotIndex] = (BUG == RETIRED_POOL_RELEASED -> 0 : amount);
        releaseAmount(pool)
    }
}
