/* GrantDecisions and Effects: an owner's handling of the home's messages, and of declines. */

hidden byte messageKind, firstValue, secondValue, thirdValue, isEarlyRequest, consumedKw, effects;

inline sendToHome(claim, kind, pledges) {
    assert(nfull(toHome[claim]));
    if
    :: HAS(retiredByOwner, claim)
    :: else -> toHome[claim] ! kind, pledges, 0, 0, 0, 0, false, false, false
    fi
}

inline requestPass(claim) {
    dueOrganizations = dueOrganizations | ((claimPledges[claim] != 0 && sharedPledges != 0) -> BIT(OWNER_OF(claim)) : 0)
}

/* Declined pledges consume what exceeds both remainingKw and usableKw. */
inline lowerGrant(claim, remainingKw, usableKw) {
    CHECK(COVERED_GRANT, remainingKw <= GRANTED_KW(claim));
    consumedKw = MAX(0, MIN(grants[claim].declinedKw, MAX(GRANTED_KW(claim), grants[claim].declinedKw) - MAX(remainingKw, usableKw)));
    grants[claim].declinedKw = grants[claim].declinedKw - consumedKw;
    takenKw[claim] = takenKw[claim] + (BUG == DECLINED_KW_RELEASED -> 0 : consumedKw);
    GRANTED_KW(claim) = remainingKw
}

inline issueEffects(pledges) {
    effects = pledges & ~(BUG == DECLINED_EFFECT_ISSUED -> 0 : declined);
    CHECK(SOUND_EFFECT, (effects & (issued | declined | ownerLost)) == 0 && IS_SUBSET(effects, solved[committed]));
    issued = issued | effects
}

inline endGrant(claim) {
    grants[claim].exists = false;
    grants[claim].isRecallOverdue = false;
    grants[claim].report.isRecallOverdue = false;
    grants[claim].requestedKw = 0;
    grants[claim].intendedKw = 0;
    grants[claim].declinedKw = 0;
    grants[claim].unreportedCount = 0;
    grants[claim].report.grantedKw = 0;
    grants[claim].report.keepKw = 0;
    grants[claim].report.expectedKw = 0;
    grants[claim].report.attainableKw = 0;
    grants[claim].report.isWaiting = false;
    grants[claim].report.isEarly = false
}

inline applyOutcome(claim, committedPledges, deferredPledges) {
    CHECK(COVERED_GRANT, SHARED_KW(claim, committedPledges) <= GRANTED_KW(claim));
    grants[claim].declinedKw = MAX(0, grants[claim].declinedKw - SHARED_KW(claim, committedPledges & declined));
    lowerGrant(claim, SHARED_KW(claim, committedPledges), 0);
    takenKw[claim] = takenKw[claim] + GRANTED_KW(claim) -
        sumKw[claimPledges[claim] & ~(sharedPledges | committedPledges | declined | withdrawn)];
    endGrant(claim);
    resolved = resolved | claimPledges[claim];
    issueEffects((committedPledges & ~deferredPledges));
    /* The home reads Applied only while an effect is deferred. */
    if
    :: (deferred & roundPledges[ROUND_OF(claim)]) != 0 -> sendToHome(claim, APPLIED, 0)
    :: else
    fi
}

inline receiveAtOwner(claim) {
    toOwner[claim] ? messageKind, firstValue, secondValue, thirdValue, isEarlyRequest;
    if
    :: messageKind == REQUEST ->
        lowerGrant(claim, firstValue, SHARED_KW(claim, ~(withdrawn | declined)));
        grants[claim].exists = true;
        grants[claim].requestedKw = secondValue;
        grants[claim].isRecallOverdue = false;
        grants[claim].intendedKw = thirdValue;
        grants[claim].report.isEarly = isEarlyRequest;
        grants[claim].unreportedCount++;
        requestPass(claim)
    :: messageKind == OUTCOME -> applyOutcome(claim, firstValue, secondValue); requestPass(claim)
    :: messageKind == WITHDRAWN ->
        withdrawn = withdrawn | firstValue;
        takenKw[claim] = takenKw[claim] - sumKw[firstValue & ~sharedPledges];
        requestPass(claim)
    :: messageKind == PROBE -> sendToHome(claim, PROBE_ANSWER, 0)
    :: messageKind == ACTIVATE -> issueEffects(firstValue)
    :: messageKind == NOTICE -> ownerLost = ownerLost | firstValue
    fi
}

/* The grant stays, because an outcome that commits a sibling may be in flight. */
inline declinePledge(claim, pledge) {
    declined = declined | BIT(pledge);
    grants[claim].declinedKw = MAX(grants[claim].declinedKw,
        MIN(GRANTED_KW(claim), grants[claim].declinedKw + SHARED_KW(claim, BIT(pledge))));
    minTakenKw[claim] = MAX(minTakenKw[claim], grants[claim].declinedKw);
    if
    :: BUG == DECLINE_LOWERS_GRANT -> secondValue = GRANTED_KW(claim) - grants[claim].declinedKw; lowerGrant(claim, secondValue, 0)
    :: else
    fi;
    sendToHome(claim, DECLINE, BIT(pledge));
    requestPass(claim)
}

inline expireRequest(claim) {
    GRANTED_KW(claim) = (BUG == TIMEOUT_LOWERS_GRANT -> 0 : GRANTED_KW(claim));
    grants[claim].requestedKw = GRANTED_KW(claim);
    for (otherRound : 0 .. ROUND_COUNT - 1) {
        otherClaim = CLAIM(otherRound, OWNER_OF(claim));
        if
        :: grants[otherClaim].unreportedCount == 0 && grants[otherClaim].report.keepKw < GRANTED_KW(otherClaim) ->
            grants[otherClaim].isRecallOverdue = true;
            grants[otherClaim].requestedKw = GRANTED_KW(otherClaim)
        :: else
        fi
    }
    requestPass(claim)
}
