/* Retirements, Abandonment and RetiredOwners: either side ends a claim's streams, and discards what the other still sends. */

/* The home may have committed the whole grant and every firm hold. Issued effects stand. */
inline retireHome(claim) {
    if
    :: BUG != CLOSE_NOT_SENT -> sendToHome(claim, CLOSE, 0)
    :: else
    fi;
    retiredByOwner = retiredByOwner | BIT(claim);
    if
    :: (claimPledges[claim] & resolved) == 0 ->
        abandonedGrantKw[claim] = GRANTED_KW(claim);
        takenKw[claim] = takenKw[claim] + (BUG == ABANDONED_GRANT_RELEASED -> 0 : MAX(GRANTED_KW(claim), grants[claim].declinedKw)) -
            (BUG == ABANDONED_HOLD_RELEASED -> sumKw[claimPledges[claim] & ~(sharedPledges | withdrawn)] : 0);
        endGrant(claim);
        resolved = resolved | claimPledges[claim];
        abandoned = abandoned | claimPledges[claim];
        requestPass(claim)
    :: else
    fi;
    checkCapacity()
}

/* The model has no acknowledgements, so all of the owner's pledges count as declined. */
inline retireOwner(claim) {
    sendToOwner(claim, CLOSE, 0, 0, 0, false);
    retiredByHome = retiredByHome | BIT(claim);
    homeActive = homeActive & ~(BUG == RETIRED_OWNER_AWAITED -> 0 : claimPledges[claim]);
    requestEvaluation(ROUND_OF(claim))
}

inline deliverToOwner(claim) {
    if
    :: toOwner[claim] ? [CLOSE, _, _, _, _] -> toOwner[claim] ? _, _, _, _, _; retireHome(claim)
    :: else ->
        if
        :: HAS(retiredByOwner, claim) && BUG != RETIRED_HOME_OBEYED -> toOwner[claim] ? _, _, _, _, _
        :: else -> receiveAtOwner(claim)
        fi
    fi
}

inline deliverToHome(claim) {
    if
    :: toHome[claim] ? [CLOSE, _, _, _, _, _, _, _, _] -> toHome[claim] ? _, _, _, _, _, _, _, _, _; retireOwner(claim)
    :: else ->
        if
        :: HAS(retiredByHome, claim) -> toHome[claim] ? _, _, _, _, _, _, _, _, _
        :: else -> receiveAtHome(claim)
        fi
    fi
}
