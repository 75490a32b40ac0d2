/*
 * One round of an earlier rules version, which needs a lock of 1 kW on each of lockedOrganizations. It has priority over
 * every round with grants, so nothing recalls its locks. Each of its steps includes the delay of a message.
 */

#define UNASKED 0
#define QUEUED 1
#define LOCKED 2
#define RESOLVED 3
#define LOCKED_KW(organization) (lockState[organization] == LOCKED -> 1 : 0)
#define QUEUED_KW(organization) (lockState[organization] == QUEUED -> 1 : 0)

byte lockState[ORGANIZATION_COUNT], votedOrganizations;
bool isLockRoundAborted;
hidden byte lockRound, lockTakenKw, lockGrantedKw;

/* Requires that all rounds have the same window. */
inline runLockPass(organization) {
    lockTakenKw = 0;
    lockGrantedKw = 0;
    for (lockRound : 0 .. ROUND_COUNT - 1) {
        lockTakenKw = lockTakenKw + takenKw[CLAIM(lockRound, organization)];
        lockGrantedKw = lockGrantedKw + grants[CLAIM(lockRound, organization)].report.grantedKw
    }
    if
    :: lockState[organization] == QUEUED && lockTakenKw + lockGrantedKw < capacityKw[organization] ->
        lockState[organization] = LOCKED;
        votedOrganizations = votedOrganizations | BIT(organization)
    :: lockState[organization] == QUEUED && lockTakenKw == capacityKw[organization] -> isLockRoundAborted = true
    :: lockState[organization] == LOCKED -> CHECK(NO_DOUBLE_COUNT, lockTakenKw + lockGrantedKw < capacityKw[organization])
    :: else
    fi
}

proctype Lock(byte organization) {
    d_step { lockState[organization] = QUEUED; dueOrganizations = dueOrganizations | BIT(organization) }
end:
    d_step {
        isLockRoundAborted || votedOrganizations == lockedOrganizations ->
        lockState[organization] = RESOLVED;
        takenKw[CLAIM(0, organization)] = takenKw[CLAIM(0, organization)] + (isLockRoundAborted -> 0 : 1);
        dueOrganizations = dueOrganizations | BIT(organization)
    }
}
