/* The state of pools.pml. A set of rounds is a bit mask, and a slot lasts one hour. */

mtype = {
    NO_BUG, DEBIT_AT_HOLD_END, COMMITMENT_AT_HOLD_END, HOME_OMITS_DEBIT, COMPLETE_RELEASES_ALL,
    COMPLETE_DROPS_REJECTED, COMPLETE_IGNORED, REQUEST_NOT_CUMULATIVE, REQUEST_HAS_MARGIN, EMPTY_POOL_DELETED,
    POOL_ENERGY_IGNORED, STANDBY_NOT_HELD, STANDBY_RETURNS_TO_POOL, DECLINE_LOWERS_POOL, DECLINED_POOL_RELEASED,
    OVERDUE_POOL_RECLAIMED, RETIRED_POOL_RELEASED, FIRM_IGNORES_POOLS, CLAIM_IGNORES_POOLS, OWN_USE_SUBTRACTED_TWICE,
    EARLY_LIMIT_ABORTS, ONLY_LATEST_LIMIT_KEPT, CLIP_OMITS_COMMITTED,
    ALL_PROPERTIES, NO_DOUBLE_COUNT, NO_DOUBLE_ENERGY, ACCEPTED_OUTCOME, NO_LEAKED_HOLD, BOUNDED_HOLD, SERVED_REQUEST,
    CONSUMED_DECLINE, JUSTIFIED_ABORT, CONFIRMED_LIMIT, NO_LIVELOCK,
    REQUEST, OUTCOMES, COMPLETE, CALL, RELEASE, CLAIM_REQUEST, REPORT, DECLINED, CLAIM_REPORT,
    HELD, WITHDRAWN
};

/* A configuration defines ROUNDS_OF_HOME, KW and CAPACITY_KW, and overrides any of these. */
#ifndef ALL_ROUNDS
#define ALL_ROUNDS 7
#endif
#ifndef BUDGET_KWH
#define BUDGET_KWH (2 * CAPACITY_KW)
#endif
/* The index of the round of rules version 5, which has a claim of its own. 3 is none. */
#ifndef CLAIM_ROUND
#define CLAIM_ROUND 3
#endif
#ifndef CANCELLABLE_ROUNDS
#define CANCELLABLE_ROUNDS 0
#endif
#ifndef STANDBY_ROUNDS
#define STANDBY_ROUNDS 0
#endif
#ifndef DECLINABLE_ROUNDS
#define DECLINABLE_ROUNDS 0
#endif
/* Their homes count correctly, but their entries are malformed. */
#ifndef MALFORMED_ROUNDS
#define MALFORMED_ROUNDS 0
#endif
/* This home finalizes without regard to its pool. 2 is none. */
#ifndef FAULTY_HOME
#define FAULTY_HOME 2
#endif
#ifndef RETIRABLE_HOME
#define RETIRABLE_HOME 2
#endif
#ifndef FIRM_KW
#define FIRM_KW(slot) 0
#endif
#ifndef HAS_EARLY_REQUESTS
#define HAS_EARLY_REQUESTS 0
#endif
#ifndef MAX_DESELECTION_COUNT
#define MAX_DESELECTION_COUNT 0
#endif
#ifndef MAX_REPORTS_IN_FLIGHT
#define MAX_REPORTS_IN_FLIGHT 1
#endif

#define CHECK(property, condition) assert((PROPERTY != ALL_PROPERTIES && PROPERTY != property) || (condition))
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ADD(set, index) set = set | BIT(index)
#define REMOVE(set, index) set = set & ~BIT(index)
#define MIN(first, second) ((first) < (second) -> (first) : (second))
#define SUM_KW(set, slot) (HAS(set, 0) * KW(0, slot) + HAS(set, 1) * KW(1, slot) + HAS(set, 2) * KW(2, slot))
#define HOME(round) HAS(ROUNDS_OF_HOME(1), round)
#define IS_POOLED(round) ((round) != CLAIM_ROUND)
#define ROUNDS_OF_POOL(pool) (ROUNDS_OF_HOME(pool) & ~BIT(CLAIM_ROUND))
#define FAULTY_ROUNDS (FAULTY_HOME < 2 -> ROUNDS_OF_HOME(FAULTY_HOME) : 0)
#define FITS(round, kw0, kw1, kwh) ((KW(round, 0) == 0 || KW(round, 0) <= (kw0)) && \
    (KW(round, 1) == 0 || KW(round, 1) <= (kw1)) && KW(round, 0) + KW(round, 1) <= (kwh))
#define FOR_EACH_SLOT for (slotIndex : 0 .. 1)

/* A bound on the pool's cumulative `committed`. */
typedef Limit {
    byte kw[2];
    byte kwh
};

typedef HomePool {
    byte requested[2], granted[2], released[2], committed[2];
    Limit attainable;
    bool closed, reportedClosed, complete
};

typedef OwnerPool {
    byte requested[2], granted[2], released[2], committed[2], declined[2], reportedGranted[2];
    Limit reported, lowest;
    bool closed, reportedClosed, complete, overdue
};

/* A kind, two profiles, an energy and `closed`. Other kinds use the first byte for a round, or a set of rounds. */
chan toOwner[2] = [10] of { mtype, byte, byte, byte, byte, byte, bool };
chan toHome[2] = [4] of { mtype, byte, byte, byte, byte, byte, bool };
#define SEND_TO_OWNER(home, kind, value) toOwner[home] ! kind, value, 0, 0, 0, 0, false
#define SEND_TO_HOME(home, kind, value) toHome[home] ! kind, value, 0, 0, 0, 0, false

/* The homes. The owner reads `finalized` and `taken` only for the rounds of an OUTCOMES message. */
HomePool homePools[2];
byte selected, decided, finalized, taken, unflushed, declinedAtHome, calledAtHome, releasedAtHome, deselectionCount;
bool claimReported;

/* The owner. `accepted` is the part of `applied` that is committed or was retained as standby. */
OwnerPool ownerPools[2];
byte applied, accepted, rejected, unendedHolds, declinedAtOwner, calledAtOwner, releasedAtOwner, consumed[2];
bool claimRequested, claimGranted, retired;
mtype firmState;

/* History, which only the properties read. */
byte everSelected, declinedSlots, homesClosedBesideFirm;

hidden byte kind, first[2], second[2], energy, isClosed, slotIndex, roundIndex, isChanged;
hidden int amount, consumedAmount;

inline initializePool(pool) {
    FOR_EACH_SLOT {
        homePools[pool].attainable.kw[slotIndex] = CAPACITY_KW;
        ownerPools[pool].reported.kw[slotIndex] = CAPACITY_KW;
        ownerPools[pool].lowest.kw[slotIndex] = CAPACITY_KW
    };
    homePools[pool].attainable.kwh = BUDGET_KWH;
    ownerPools[pool].reported.kwh = BUDGET_KWH;
    ownerPools[pool].lowest.kwh = BUDGET_KWH;
    homePools[pool].closed = !HAS_EARLY_REQUESTS;
    homePools[pool].reportedClosed = !HAS_EARLY_REQUESTS;
    ownerPools[pool].closed = !HAS_EARLY_REQUESTS;
    ownerPools[pool].reportedClosed = !HAS_EARLY_REQUESTS
}
