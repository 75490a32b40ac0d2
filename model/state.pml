/* A claim's index also names the streams between its round's home and its owner. A lower round has priority. */
#define CLAIM_COUNT (ROUND_COUNT * ORGANIZATION_COUNT)
#define CLAIM(round, organization) ((round) * ORGANIZATION_COUNT + (organization))
#define ROUND_OF(claim) ((claim) / ORGANIZATION_COUNT)
#define OWNER_OF(claim) ((claim) % ORGANIZATION_COUNT)
#define FOR_CLAIMS(claim, round) for (claim : CLAIM(round, 0) .. CLAIM(round, ORGANIZATION_COUNT - 1))
#define SHARED_KW(claim, pledges) sumKw[claimPledges[claim] & sharedPledges & (pledges)]

/* The configuration, which is constant after the first step. */
hidden byte capacityKw[ORGANIZATION_COUNT], targetKw[ROUND_COUNT], window[ROUND_COUNT];
hidden byte kw[PLEDGE_COUNT], required[PLEDGE_COUNT], claimPledges[CLAIM_COUNT], roundPledges[ROUND_COUNT];
hidden byte sharedPledges, declinable, withdrawable, cancellableRounds, earlyRounds, yieldingRounds, minFinalizedCount;
hidden byte lockedOrganizations, maxTimeoutCount, maxStaleCount, retirableClaims, isLockRoundLast;
/* The rounds that could expire before a request times out. They count the intents of later rounds too. */
hidden byte expiringRounds;

/* By set of pledges: its kW, and its largest subset whose conditions hold. */
hidden byte sumKw[SET_COUNT], solved[SET_COUNT];

mtype = { REQUEST, PROBE, OUTCOME, ACTIVATE, NOTICE, WITHDRAWN, REPORT, PROBE_ANSWER, APPLIED, DECLINE, CLOSE };

typedef Report {
    byte grantedKw, keepKw, expectedKw, attainableKw;
    bool isWaiting, isEarly, isRecallOverdue
};

/*
 * REQUEST has keep_kw, requested_kw, intended_kw and early. OUTCOME has the committed and the deferred pledges. In place of
 * a sequence, a REPORT begins with the number of requests since the last report, so that the state space stays finite.
 */
chan toOwner[CLAIM_COUNT] = [10] of { mtype, byte, byte, byte, bool };
chan toHome[CLAIM_COUNT] = [10] of { mtype, byte, byte, byte, byte, byte, bool, bool, bool };

#define OPEN 0
#define ATTEMPT 1
#define GRACE_ELAPSED 2
#define PARKED 3
#define FINALIZED 4
#define ABORTED 5
#define IS_DECIDED(round) (phase[round] >= FINALIZED)

/* The homes. The freshness of an owner is stored with each of its pledges. */
typedef HomeClaim {
    byte requestedKw, intendedKw, grantedKw, keepKw, expectedKw, attainableKw, unansweredCount;
    bool isWaiting, isRepeatDue, isYielded
};
HomeClaim claims[CLAIM_COUNT];
byte phase[ROUND_COUNT];
byte dueRounds, earlyRequestedRounds, yieldedRounds, pastCutoffRounds, homeActive, committed, deferred, applied, homeLost, fresh, probed, overdue;

/* The owners. `report` is the last one, and has the grant. A timeout lowers requestedKw. */
typedef Grant {
    Report report;
    byte requestedKw, intendedKw, declinedKw, unreportedCount;
    bool exists, isRecallOverdue
};
Grant grants[CLAIM_COUNT];
/* Firm holds, commitments, and what declined pledges have consumed. */
byte takenKw[CLAIM_COUNT];
byte dueOrganizations, withdrawn, declined, resolved, abandoned, issued, ownerLost;

/* The claims whose owner has retired the home, and the reverse. An abandoned grant becomes part of takenKw. */
byte retiredByOwner, retiredByHome, abandonedGrantKw[CLAIM_COUNT];

byte timeoutCount, staleCount;
bool faultsEnabled = true;

inline defineRound(round, roundTargetKw, slots) {
    targetKw[round] = roundTargetKw;
    window[round] = slots
}

inline defineFirm(pledge, round, organization, pledgedKw) {
    kw[pledge] = pledgedKw;
    roundPledges[round] = roundPledges[round] | BIT(pledge);
    claimPledges[CLAIM(round, organization)] = claimPledges[CLAIM(round, organization)] | BIT(pledge)
}

inline defineShared(pledge, round, organization, pledgedKw) {
    defineFirm(pledge, round, organization, pledgedKw);
    sharedPledges = sharedPledges | BIT(pledge)
}

hidden byte tableSet, tablePledge;

inline computeTables() {
    for (tableSet : 0 .. ALL_PLEDGES) {
        sumKw[tableSet] = 0;
        solved[tableSet] = tableSet;
        for (tablePledge : 0 .. PLEDGE_COUNT - 1) {
            sumKw[tableSet] = sumKw[tableSet] + (HAS(tableSet, tablePledge) -> kw[tablePledge] : 0);
            if
            :: HAS(tableSet, tablePledge) && !IS_SUBSET(required[tablePledge], tableSet) ->
                solved[tableSet] = solved[tableSet & ~BIT(tablePledge)]
            :: else
            fi
        }
    }
}
