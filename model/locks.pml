/*
 * One round of an earlier rules version, which needs a lock of 1 kW on each of lockedOrganizations. It precedes every round
 * with grants, or with isLockRoundLast follows them all. Each of its steps includes the delay of a message.
 */

#define UNASKED 0
#define QUEUED 1
#define LOCKED 2
#define RESOLVED 3
#define RECALLED 4
#define LOCKED_KW(organization) (lockState[organization] == LOCKED || lockState[organization] == RECALLED -> 1 : 0)
#define QUEUED_KW(organization) (lockState[organization] == QUEUED -> 1 : 0)

byte lockState[ORGANIZATION_COUNT], votedOrganizations;
bool isLockRoundAborted;
hidden byte lockRound, lockTakenKw, lockGrantedKw, lockClaim, isBlocked, isRecalling, wasBlocked, wasRecalling;

/* GrantDemand: whether a claim of an earlier round lacks kW, and whether its last report shows that. */
inline findGrantDemands(organization) {
    isBlocked = false;
    isRecalling = false;
    for (lockRound : 0 .. ROUND_COUNT - 1) {
        lockClaim = CLAIM(lockRound, organization);
        if
        :: isLockRoundLast && grants[lockClaim].report.grantedKw < grants[lockClaim].requestedKw &&
                (grants[lockClaim].unreportedCount > 0 || grants[lockClaim].report.grantedKw < grants[lockClaim].report.expectedKw) ->
            isBlocked = true;
            isRecalling = isRecalling || grants[lockClaim].unreportedCount == 0
        :: else
        fi
    }
    skip
}

/* The reports of a grant pass can end a demand, or show that a lock must be recalled. */
inline repeatPassIfDemandsChanged(organization) {
    wasBlocked = isBlocked;
    wasRecalling = isRecalling;
    findGrantDemands(organization);
    dueOrganizations = dueOrganizations | (wasBlocked != isBlocked || wasRecalling != isRecalling -> BIT(organization) : 0)
}

/* Requires that all rounds have the same window. */
inline runLockPass(organization) {
    lockTakenKw = 0;
    lockGrantedKw = 0;
    for (lockRound : 0 .. ROUND_COUNT - 1) {
        lockTakenKw = lockTakenKw + takenKw[CLAIM(lockRound, organization)];
        lockGrantedKw = lockGrantedKw + grants[CLAIM(lockRound, organization)].report.grantedKw
    }
    findGrantDemands(organization);
    if
    :: lockState[organization] == QUEUED && lockTakenKw + lockGrantedKw < capacityKw[organization] &&
            (!isBlocked || BUG == LOCK_PASSES_EARLIER_CLAIM) ->
        lockState[organization] = LOCKED;
        votedOrganizations = votedOrganizations | BIT(organization)
    :: lockState[organization] == QUEUED && lockTakenKw == capacityKw[organization] -> isLockRoundAborted = true
    :: LOCKED_KW(organization) > 0 ->
        CHECK(NO_DOUBLE_COUNT, lockTakenKw + lockGrantedKw < capacityKw[organization]);
        lockState[organization] = (isRecalling && BUG != LOCK_NOT_RECALLED -> RECALLED : lockState[organization])
    :: else
    fi
}

proctype Lock(byte organization) {
    d_step { lockState[organization] = QUEUED; dueOrganizations = dueOrganizations | BIT(organization) }
end:
    do
    :: d_step {
        lockState[organization] == RECALLED && !isLockRoundAborted && votedOrganizations != lockedOrganizations ->
        lockState[organization] = QUEUED;
        votedOrganizations = votedOrganizations & ~BIT(organization);
        dueOrganizations = dueOrganizations | BIT(organization)
    }
    :: d_step {
        isLockRoundAborted || votedOrganizations == lockedOrganizations ->
        lockState[organization] = RESOLVED;
        takenKw[CLAIM(0, organization)] = takenKw[CLAIM(0, organization)] + (isLockRoundAborted -> 0 : 1);
        dueOrganizations = dueOrganizations | BIT(organization)
    };
        break
    od
}
