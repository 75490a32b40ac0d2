/* A home of pools.pml. */

#define HOME_HELD_KW(pool, slot) \
    (homePools[pool].granted[slot] - homePools[pool].released[slot] - homePools[pool].committed[slot])
#define DEMAND_KW(pool, slot) SUM_KW(selected & ROUNDS_OF_POOL(pool), slot)
#define IS_OPEN(round) HAS(ALL_ROUNDS & ~decided, round)
#define IS_SELECTABLE(round) (IS_OPEN(round) && !HAS(selected | declinedAtHome, round))
#define IS_CALLABLE(round) HAS(STANDBY_ROUNDS & finalized & ~unflushed & ~calledAtHome & ~releasedAtHome, round)
#define IS_COVERED(round) (IS_POOLED(round) -> \
    FITS(round, HOME_HELD_KW(HOME(round), 0), HOME_HELD_KW(HOME(round), 1), BUDGET_KWH) : claimReported)
#define MAY_FINALIZE(round) \
    (HAS(selected, round) && homePools[HOME(round)].closed && (IS_COVERED(round) || HOME(round) == FAULTY_HOME))
#define FITS_LIMIT(round, limit, kw0, kw1) \
    FITS(round, limit.kw[0] - (kw0), limit.kw[1] - (kw1), limit.kwh - (kw0) - (kw1))
#define IS_PROVEN_TAKEN(round) (IS_OPEN(round) && IS_POOLED(round) && HOME(round) != FAULTY_HOME && \
    (BUG == EARLY_LIMIT_ABORTS -> homePools[HOME(round)].closed : homePools[HOME(round)].reportedClosed) && \
    !FITS_LIMIT(round, homePools[HOME(round)].attainable, homePools[HOME(round)].committed[0], \
        homePools[HOME(round)].committed[1]))
#define MAY_COMPLETE(pool) (homePools[pool].closed && !homePools[pool].complete && ROUNDS_OF_POOL(pool) && \
    !(ROUNDS_OF_POOL(pool) & ~decided))
#define REQUESTS_NET_AMOUNT (BUG == REQUEST_NOT_CUMULATIVE)

/* Releases what no round selects, and sends a request if `isChanged` is set or a counter has changed. */
inline updateRequest(pool) {
    FOR_EACH_SLOT {
        amount = HOME_HELD_KW(pool, slotIndex) - DEMAND_KW(pool, slotIndex);
        if
        :: amount > 0 -> homePools[pool].released[slotIndex] = homePools[pool].released[slotIndex] + amount; isChanged = true
        :: else
        fi;
        amount = DEMAND_KW(pool, slotIndex) * (BUG == REQUEST_HAS_MARGIN -> 2 : 1) +
            (REQUESTS_NET_AMOUNT -> 0 : homePools[pool].released[slotIndex] + homePools[pool].committed[slotIndex]);
        isChanged = isChanged || amount != homePools[pool].requested[slotIndex];
        homePools[pool].requested[slotIndex] = amount
    };
    if
    :: isChanged -> toOwner[pool] ! REQUEST, homePools[pool].requested[0], homePools[pool].requested[1],
        homePools[pool].released[0], homePools[pool].released[1], 0, homePools[pool].closed
    :: else
    fi;
    isChanged = false
}

inline passDeadline(pool) {
    homePools[pool].closed = true;
    if :: firmState == HELD -> ADD(homesClosedBesideFirm, pool) :: else fi;
    isChanged = true;
    updateRequest(pool)
}

inline selectRound(round) {
    ADD(selected, round);
    ADD(everSelected, round);
    if
    :: IS_POOLED(round) -> updateRequest(HOME(round))
    :: else -> SEND_TO_OWNER(HOME(round), CLAIM_REQUEST, round)
    fi
}

inline deselectRound(round) {
    REMOVE(selected, round);
    updateRequest(HOME(round))
}

/* The outcome waits for flushOutcomes, as a summary waits for its shared batch. Requests and COMPLETE can overtake it. */
inline endRound(round) {
    ADD(decided, round);
    ADD(unflushed, round);
    deselectRound(round)
}

inline finalizeRound(round) {
    ADD(finalized, round);
    if
    :: IS_POOLED(round) && BUG != HOME_OMITS_DEBIT ->
        FOR_EACH_SLOT {
            homePools[HOME(round)].committed[slotIndex] = homePools[HOME(round)].committed[slotIndex] + KW(round, slotIndex)
        }
    :: else
    fi;
    if
    :: HOME(round) == FAULTY_HOME -> ADD(decided, round); ADD(unflushed, round); REMOVE(selected, round)
    :: else -> endRound(round)
    fi
}

/* An upper bound on what can have excluded a round of `pool` since its deadline. */
#define EVER_TAKEN_KW(pool, slot) (SUM_KW(finalized, slot) + consumed[slot] + SUM_KW(declinedAtOwner, slot) + \
    HAS(homesClosedBesideFirm, pool) * FIRM_KW(slot))

inline abortAsTaken(round) {
    first[0] = EVER_TAKEN_KW(HOME(round), 0);
    first[1] = EVER_TAKEN_KW(HOME(round), 1);
    CHECK(JUSTIFIED_ABORT, !FITS(round, CAPACITY_KW - first[0], CAPACITY_KW - first[1], BUDGET_KWH - first[0] - first[1]));
    ADD(taken, round);
    endRound(round)
}

inline flushOutcomes(home) {
    SEND_TO_OWNER(home, OUTCOMES, unflushed & ROUNDS_OF_HOME(home));
    unflushed = unflushed & ~ROUNDS_OF_HOME(home)
}

inline completePool(pool) {
    homePools[pool].complete = true;
    SEND_TO_OWNER(pool, COMPLETE, 0)
}

/* The selected pledge's part is released first, so that the owner consumes it and no other round of the pool gets it. */
inline receiveDecline(pool) {
    roundIndex = first[0];
    ADD(declinedAtHome, roundIndex);
    if
    :: HAS(selected, roundIndex) ->
        FOR_EACH_SLOT {
            amount = MIN(HOME_HELD_KW(pool, slotIndex), KW(roundIndex, slotIndex));
            homePools[pool].released[slotIndex] = homePools[pool].released[slotIndex] + amount;
            isChanged = isChanged || amount > 0
        };
        deselectRound(roundIndex)
    :: else
    fi
}

inline receiveAtHome(pool) {
    toHome[pool] ? kind, first[0], first[1], second[0], second[1], energy, isClosed;
    if
    :: kind == REPORT && !homePools[pool].complete ->
        FOR_EACH_SLOT {
            homePools[pool].granted[slotIndex] = first[slotIndex];
            homePools[pool].attainable.kw[slotIndex] = second[slotIndex]
        };
        homePools[pool].attainable.kwh = energy;
        homePools[pool].reportedClosed = isClosed;
        if :: pool != FAULTY_HOME -> updateRequest(pool) :: else fi
    :: kind == DECLINED -> receiveDecline(pool)
    :: kind == CLAIM_REPORT -> claimReported = true
    :: else
    fi
}
