/* GrantPass: divides a resource among its claims, and reports what has changed. */

hidden byte passRound, passClaim, otherRound, otherClaim, otherKw, slot, livePledges, livePledge, normalizedKw, raisedKw;
hidden byte shareKw[CLAIM_COUNT], passExpectedKw[CLAIM_COUNT], passAttainableKw[CLAIM_COUNT], raisedRounds, passKeepKw;
hidden byte availableShareKw[CLAIM_COUNT];
hidden short freeKw, slotFreeKw;

#define GRANTED_KW(claim) grants[claim].report.grantedKw
#define IS_WAITING(claim) (GRANTED_KW(claim) < grants[claim].requestedKw)

/* Sets normalizedKw to the part of availableKw that passClaim may be able to use, and at least its grant. */
inline normalizeKw(availableKw) {
    livePledges = claimPledges[passClaim] & sharedPledges & ~(withdrawn | declined);
    normalizedKw = 0;
    for (livePledge : 0 .. PLEDGE_COUNT - 1) {
        if
        :: HAS(livePledges, livePledge) && kw[livePledge] <= availableKw -> normalizedKw = MIN(availableKw, sumKw[livePledges])
        :: else
        fi
    }
    normalizedKw = MAX(normalizedKw, GRANTED_KW(passClaim))
}

mtype = { BESIDE_NOTHING, BESIDE_INTENTS, BESIDE_EARLIER_SHARES, BESIDE_GRANTS };

inline computeOtherKw(level) {
    if
    :: level == BESIDE_NOTHING ->
        otherKw = (BUG == GRANT_LOWERS_ATTAINABLE -> GRANTED_KW(otherClaim) : 0)
    :: level == BESIDE_INTENTS ->
        otherKw = (otherRound < passRound || HAS(expiringRounds, passRound) || BUG == INTENT_PREVENTS_RECALL ->
            grants[otherClaim].intendedKw : 0)
    :: level == BESIDE_EARLIER_SHARES ->
        otherKw = (grants[otherClaim].isRecallOverdue -> GRANTED_KW(otherClaim) :
            (otherRound < passRound -> shareKw[otherClaim] : 0))
    :: level == BESIDE_GRANTS ->
        otherKw = (BUG == RECALLED_KW_GRANTED -> MIN(GRANTED_KW(otherClaim), shareKw[otherClaim]) : GRANTED_KW(otherClaim))
    fi;
    otherKw = MAX(otherKw, grants[otherClaim].declinedKw)
}

/* Sets freeKw and normalizedKw to what passClaim can have beside takenKw and the other claims. */
inline computeFreeKw(level) {
    freeKw = capacityKw[OWNER_OF(passClaim)];
    for (slot : 0 .. SLOT_COUNT - 1) {
        slotFreeKw = capacityKw[OWNER_OF(passClaim)];
        if
        :: level != BESIDE_NOTHING && level != BESIDE_INTENTS ->
            slotFreeKw = slotFreeKw - (BUG == LOCKS_IGNORED -> 0 : LOCKED_KW(OWNER_OF(passClaim))) -
                (level == BESIDE_GRANTS || isLockRoundLast || BUG == LOCK_REQUESTS_IGNORED -> 0 : QUEUED_KW(OWNER_OF(passClaim)))
        :: else
        fi;
        for (otherRound : 0 .. ROUND_COUNT - 1) {
            otherClaim = CLAIM(otherRound, OWNER_OF(passClaim));
            if
            :: HAS(window[otherRound] & window[passRound], slot) &&
                    (BUG != ONLY_EQUAL_WINDOWS_COMPETE || window[otherRound] == window[passRound]) ->
                computeOtherKw(level);
                slotFreeKw = slotFreeKw - takenKw[otherClaim] - (otherClaim == passClaim -> 0 : otherKw)
            :: else
            fi
        }
        freeKw = MAX(0, MIN(freeKw, slotFreeKw))
    }
    normalizeKw(freeKw)
}

inline computeShare() {
    computeFreeKw(BESIDE_NOTHING);
    passAttainableKw[passClaim] = normalizedKw;
    computeFreeKw(BESIDE_INTENTS);
    passExpectedKw[passClaim] = normalizedKw;
    computeFreeKw(BESIDE_EARLIER_SHARES);
    availableShareKw[passClaim] = normalizedKw;
    shareKw[passClaim] = MIN(freeKw, MIN(grants[passClaim].requestedKw, passExpectedKw[passClaim]))
}

inline raiseGrant() {
    computeFreeKw(BESIDE_GRANTS);
    raisedKw = MIN(freeKw, shareKw[passClaim]);
    normalizeKw(raisedKw);
    raisedRounds = raisedRounds | (normalizedKw > GRANTED_KW(passClaim) -> BIT(passRound) : 0);
    GRANTED_KW(passClaim) = normalizedKw
}

#define LAST grants[passClaim].report

inline reportChanges() {
    if
    :: !IS_WAITING(passClaim) -> passExpectedKw[passClaim] = MIN(passExpectedKw[passClaim], availableShareKw[passClaim])
    :: else
    fi;
    passKeepKw = (BUG == NO_RECALL -> LAST.grantedKw : MIN(shareKw[passClaim], LAST.grantedKw));
    if
    :: grants[passClaim].exists && (grants[passClaim].unreportedCount > 0 || HAS(raisedRounds, passRound) ||
            LAST.keepKw != passKeepKw || LAST.attainableKw != passAttainableKw[passClaim] ||
            (LAST.expectedKw != passExpectedKw[passClaim] && BUG != FREED_KW_NOT_REPORTED) ||
            LAST.isWaiting != IS_WAITING(passClaim) || LAST.isRecallOverdue != grants[passClaim].isRecallOverdue) ->
        LAST.isRecallOverdue = grants[passClaim].isRecallOverdue;
        LAST.keepKw = passKeepKw;
        LAST.expectedKw = passExpectedKw[passClaim];
        LAST.attainableKw = passAttainableKw[passClaim];
        LAST.isWaiting = IS_WAITING(passClaim);
        /* A decided round ignores reports, so omitting them only saves states. */
        if
        :: IS_DECIDED(passRound)
        :: else ->
            assert(nfull(toHome[passClaim]));
            toHome[passClaim] ! REPORT, grants[passClaim].unreportedCount, LAST.grantedKw, LAST.keepKw, LAST.expectedKw,
                LAST.attainableKw, LAST.isWaiting, LAST.isEarly, LAST.isRecallOverdue
        fi;
        grants[passClaim].unreportedCount = 0
    :: else
    fi
}

inline runGrantPass(organization) {
    dueOrganizations = dueOrganizations & ~BIT(organization);
    raisedRounds = 0;
    for (passRound : 0 .. ROUND_COUNT - 1) { passClaim = CLAIM(passRound, organization); computeShare() }
    for (passRound : 0 .. ROUND_COUNT - 1) { passClaim = CLAIM(passRound, organization); raiseGrant() }
    for (passRound : 0 .. ROUND_COUNT - 1) { passClaim = CLAIM(passRound, organization); reportChanges() }
    checkCapacity()
}
