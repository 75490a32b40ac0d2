/* GrantDecisions and Effects: an owner's handling of the home's messages, and of declines. */

hidden byte messageKind, firstValue, secondValue, thirdValue, isEarlyRequest, consumedKw, effects;

inline sendToHome(claim, kind, pledges) {
    assert(nfull(toHome[claim]));
    toHome[claim] ! kind, pledges, 0, 0, 0, 0, false, false
}

inline requestPass(claim) {
    dueOrganizations = dueOrganizations | ((claimPledges[claim] != 0 && sharedPledges != 0) -> BIT(OWNER_OF(claim)) : 0)
}

/* Declined pledges consume the freed kW first. */
inline lowerGrant(claim, remainingKw) {
    CHECK(COVERED_GRANT, remainingKw <= GRANTED_KW(claim));
    consumedKw = MAX(0, MIN(grants[claim].declinedKw, GRANTED_KW(claim) - remainingKw));
    grants[claim].declinedKw = grants[claim].declinedKw - consumedKw;
    takenKw[claim] = takenKw[claim] + (BUG == DECLINED_KW_RELEASED -> 0 : consumedKw);
    GRANTED_KW(claim) = remainingKw
}

inline issueEffects(pledges) {
    effects = pledges & ~(BUG == DECLINED_EFFECT_ISSUED -> 0 : declined);
    CHECK(SOUND_EFFECT, (effects & (issued | declined | ownerLost)) == 0 && IS_SUBSET(effects, solved[committed]));
    issued = issued | effects
}

inline applyOutcome(claim, committedPledges, deferredPledges) {
    CHECK(COVERED_GRANT, SHARED_KW(claim, committedPledges) <= GRANTED_KW(claim));
    grants[claim].declinedKw = MAX(0, grants[claim].declinedKw - SHARED_KW(claim, committedPledges & declined));
    lowerGrant(claim, SHARED_KW(claim, committedPledges));
    takenKw[claim] = takenKw[claim] + GRANTED_KW(claim) -
        sumKw[claimPledges[claim] & ~(sharedPledges | committedPledges | declined | withdrawn)];
    grants[claim].exists = false;
    grants[claim].hasTimedOut = false;
    grants[claim].lastRequestedKw = 0;
    grants[claim].requestedKw = 0;
    grants[claim].intendedKw = 0;
    grants[claim].declinedKw = 0;
    grants[claim].unreportedCount = 0;
    grants[claim].report.grantedKw = 0;
    grants[claim].report.keepKw = 0;
    grants[claim].report.expectedKw = 0;
    grants[claim].report.attainableKw = 0;
    grants[claim].report.isWaiting = false;
    grants[claim].report.isEarly = false;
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
        lowerGrant(claim, firstValue);
        grants[claim].exists = true;
        grants[claim].requestedKw = secondValue;
        grants[claim].lastRequestedKw = secondValue;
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
    consumedKw = GRANTED_KW(claim) - grants[claim].declinedKw;
    if
    :: kw[pledge] > consumedKw || GRANTED_KW(claim) < grants[claim].lastRequestedKw ->
        consumedKw = MAX(0, consumedKw - SHARED_KW(claim, ~(withdrawn | declined)))
    :: else
    fi;
    grants[claim].declinedKw = grants[claim].declinedKw + MIN(consumedKw, SHARED_KW(claim, BIT(pledge)));
    minTakenKw[claim] = MAX(minTakenKw[claim], grants[claim].declinedKw);
    if
    :: BUG == DECLINE_LOWERS_GRANT -> secondValue = GRANTED_KW(claim) - grants[claim].declinedKw; lowerGrant(claim, secondValue)
    :: else
    fi;
    sendToHome(claim, DECLINE, BIT(pledge));
    requestPass(claim)
}

inline expireRequest(claim) {
    GRANTED_KW(claim) = (BUG == TIMEOUT_LOWERS_GRANT -> 0 : GRANTED_KW(claim));
    grants[claim].requestedKw = GRANTED_KW(claim);
    requestPass(claim)
}
