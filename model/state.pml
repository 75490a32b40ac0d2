/* The configuration, the streams and the state of the actors. */

/* The configuration, and tables that derive from it. They never change, so they are hidden from the state vector. */
hidden byte targetKw[ROUND_COUNT], window[ROUND_COUNT], pledgesOfRound[ROUND_COUNT];
hidden byte capacityKw[ORGANIZATION_COUNT], pledgesOfOrganization[ORGANIZATION_COUNT];
hidden byte roundOf[PLEDGE_COUNT], ownerOf[PLEDGE_COUNT], kw[PLEDGE_COUNT], replaces[PLEDGE_COUNT];
hidden byte requiresAnyOf[PLEDGE_COUNT]; /* The empty set means no condition. */
hidden byte firm, acceptedAtStart, withdrawable, cancellableRounds, minFinalizedCount;
hidden byte totalKw[SET_COUNT], solve[SET_COUNT];

#define PLEDGES_OF(round, organization) (pledgesOfRound[round] & pledgesOfOrganization[organization])
#define MEETS_TARGET(round, set) (totalKw[set] >= targetKw[round])

/* Each round has its own streams. That allows every order that the streams between two organizations allow, and more. */
mtype = {
    OFFER, WITHDRAW, VOTES, RECALL, APPLIED,
    OFFER_ACCEPTED, OFFER_REFUSED, WITHDRAW_ACCEPTED, WITHDRAW_REFUSED, PREPARE, RELEASE, REQUEUE, PRECOMMIT,
    OUTCOME, ACTIVATE
};
#define STREAM_CAPACITY 6
#define STREAM(round, organization) ((round) * ORGANIZATION_COUNT + (organization))
chan toHome[ROUND_COUNT * ORGANIZATION_COUNT] = [STREAM_CAPACITY] of { mtype, byte, byte, byte };
chan toEscrow[ROUND_COUNT * ORGANIZATION_COUNT] = [STREAM_CAPACITY] of { mtype, byte, byte, byte };

/* The round actors (RoundActor, Closing). */
#define OPEN 0
#define ATTEMPT 1
#define GRACE_ELAPSED 2
#define PARKED 3
#define FINALIZED 4
#define ABORTED 5
byte phase[ROUND_COUNT];
byte homeAccepted, homeWithdrawn, outstanding, ready, recalled, taken, homeCommitted, homeDeferred, homeApplied;
byte homePrecommitted, dueRounds, settledRounds;
#define IS_DECIDED(round) (phase[round] >= FINALIZED)

/* The escrow actors (ResourceActor, Participation). Each organization has one resource. */
#define UNLOCKED 0
#define QUEUED 1
#define SUBSCRIBED 2
#define LOCKED 3
#define RECALLED 4
#define TAKEN 5
#define PRECOMMITTED 6
byte lockState[PLEDGE_COUNT], heldKw[PLEDGE_COUNT];
byte submitted, accepted, withdrawn, changePending, withdrawalRequested, resolved, committed, effectIssued;
byte queueExpired;   /* The pledges whose queued_until has passed. */
byte closed;         /* The pledges whose organization has received their round's Prepare or Outcome. */
byte confirmedFirm;  /* The firm pledges whose READY vote leaves with the next lock pass. */
byte dueOrganizations;
#define IS_RELEASABLE(pledge) (lockState[pledge] == LOCKED || lockState[pledge] == RECALLED)
#define IS_LOCKED(pledge) (IS_RELEASABLE(pledge) || lockState[pledge] == PRECOMMITTED)

bool timersEnabled;
byte earlyTimeoutCount;

/* Local variables of the inline procedures. None is live between two steps. */
hidden mtype kind;
hidden byte first, second, third, set, changed, current, other, slot, receiver, rival, fittingKw;
hidden byte possible, idle, carrying, finalSet, confirmed, readyVotes, idleVotes, takenVotes, recalls, blockedRounds;
hidden short usedKw, freeKw, limitKw;

inline defineRound(round, target, slots) {
    targetKw[round] = target;
    window[round] = slots
}

inline defineShared(pledge, round, organization, amountKw) {
    roundOf[pledge] = round;
    ownerOf[pledge] = organization;
    kw[pledge] = amountKw;
    replaces[pledge] = NONE;
    pledgesOfRound[round] = pledgesOfRound[round] | BIT(pledge);
    pledgesOfOrganization[organization] = pledgesOfOrganization[organization] | BIT(pledge)
}

inline defineFirm(pledge, round, organization, amountKw) {
    defineShared(pledge, round, organization, amountKw);
    firm = firm | BIT(pledge)
}

/* Fills totalKw and solve, the largest subset in which every condition holds. The cycle search runs this twice. */
inline computeTables() {
    for (set : 0 .. SET_COUNT - 1) {
        solve[set] = set;
        totalKw[set] = 0;
        for (other : 0 .. PLEDGE_COUNT - 1) {
            totalKw[set] = totalKw[set] + (HAS(set, other) -> kw[other] : 0);
            for (current : 0 .. PLEDGE_COUNT - 1) {
                if
                :: requiresAnyOf[current] != 0 && (requiresAnyOf[current] & solve[set]) == 0 ->
                    solve[set] = solve[set] & ~BIT(current)
                :: else
                fi
            }
        }
    }
}

inline sendMessage(stream, messageKind, firstSet, secondSet, thirdSet) {
    assert(len(stream) < STREAM_CAPACITY);
    stream ! messageKind, firstSet, secondSet, thirdSet
}
