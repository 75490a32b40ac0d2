/* The escrow actor's handling of messages from homes. */

/* OwnPledge.withdraw. */
inline releaseWithdrawn(pledge) {
    withdrawn = withdrawn | BIT(pledge);
    changePending = changePending & ~BIT(pledge);
    if
    :: BUG == WITHDRAWAL_KEEPS_LOCK -> heldKw[pledge] = 0
    :: else -> endHold(pledge)
    fi
}

/* HomeMessages.decidePledgeAnswer. */
inline receivePledgeAnswer(pledge) {
    CHECK_MESSAGE(kind == OFFER_REFUSED || !HAS(closed, pledge));
    accepted = accepted | (kind == OFFER_ACCEPTED -> BIT(pledge) : 0);
    heldKw[pledge] = (kind == OFFER_ACCEPTED -> kw[pledge] : 0);
    lockState[pledge] = (BUG == UNSOLICITED_LOCK && HAS(accepted & ~firm, pledge) -> QUEUED : UNLOCKED);
    if
    :: replaces[pledge] != NONE && kind == OFFER_ACCEPTED -> releaseWithdrawn(replaces[pledge])
    :: replaces[pledge] != NONE && kind == OFFER_REFUSED -> changePending = changePending & ~BIT(replaces[pledge])
    :: else
    fi;
    pending = pending & ~BIT(pledge);
    set = BIT(pledge) | (replaces[pledge] == NONE -> 0 : BIT(replaces[pledge]));
    if
    :: kind == OFFER_ACCEPTED && (declined & set) != 0 && BUG != PENDING_DECLINE_FORGOTTEN ->
        applyDecline(pledge);
        removeSmallerVersions(consumedByDecline)
    :: else
    fi
}

#define IS_PREPARE (kind == PREPARE || kind == EARLY_PREPARE)

/* HomeMessages.decidePrepare, decideReleaseLocks and findReleasableLocks, for one listed pledge that is not declined. */
inline changeLock(pledge) {
    if
    :: IS_PREPARE && HAS(firm, pledge) -> confirmedFirm = confirmedFirm | BIT(pledge)
    :: IS_PREPARE && !HAS(firm, pledge) -> CHECK_MESSAGE(lockState[pledge] == UNLOCKED); lockState[pledge] = QUEUED
    :: kind == REQUEUE -> CHECK_MESSAGE(IS_RELEASABLE(pledge)); lockState[pledge] = QUEUED
    :: kind == RELEASE -> CHECK_MESSAGE(IS_RELEASABLE(pledge)); lockState[pledge] = UNLOCKED
    :: kind == PRECOMMIT -> CHECK_MESSAGE(IS_RELEASABLE(pledge)); lockState[pledge] = PRECOMMITTED
    fi;
    /* A lock that is queued again keeps its queued_until. */
    queueExpired = queueExpired & ~(kind == REQUEUE -> 0 : BIT(pledge))
}

inline receiveLockMessage(round, organization) {
    CHECK_MESSAGE(IS_SUBSET(first, accepted & ~resolved & ~withdrawn));
    closed = closed | (kind == PREPARE || BUG == EARLY_PREPARE_CLOSES -> PLEDGES_OF(round, organization) : 0);
    /* The echo only ends staleness, so a configuration without stale answers omits it. */
    echoDue = echoDue | (IS_PREPARE && MAX_STALE_ANSWER_COUNT > 0 -> PLEDGES_OF(round, organization) : 0);
    for (current : 0 .. PLEDGE_COUNT - 1) {
        if
        :: HAS(first, current) && (!HAS(declined, current) || BUG == DECLINED_PLEDGE_QUEUED) -> changeLock(current)
        :: else
        fi
    }
}

/* HomeMessages.decideOutcome and Resolutions.checkOutcome. OUTCOME carries the listed, committed and deferred pledges. */
inline receiveOutcome(round, organization) {
    CHECK_MESSAGE(first == (accepted & PLEDGES_OF(round, organization)) && (first & resolved) == 0 && (second & withdrawn) == 0);
    for (current : 0 .. PLEDGE_COUNT - 1) {
        if
        :: HAS(first, current) ->
            CHECK_MESSAGE(!HAS(second & ~firm & ~consumedByDecline, current) || IS_LOCKED(current));
            endHold(current)
        :: else
        fi
    }
    closed = closed | PLEDGES_OF(round, organization);
    resolved = resolved | first;
    committed = committed | second;
    activatable = activatable | third;
    /* The outcome's committed_kw, which never changes at the home. */
    remainingKw[STREAM(round, organization)] = totalKw[MEMBERS(round)];
    addDueEffects(round, organization, second & ~third);
    if
    :: first != 0 -> sendMessage(toHome[STREAM(round, organization)], APPLIED, first, second, 0)
    :: else
    fi
}

/* HomeMessages.decideEvents. An answer carries a pledge's index. */
inline receiveAtEscrow(round, organization) {
    receiveMessage(toEscrow[STREAM(round, organization)]);
    reached = reached | (IS_PREPARE || kind == CONFIRM || kind == OUTCOME -> PLEDGES_OF(round, organization) : 0);
    if
    :: kind == OFFER_ACCEPTED || kind == OFFER_REFUSED -> receivePledgeAnswer(first)
    :: kind == WITHDRAW_ACCEPTED -> CHECK_MESSAGE(HAS(changePending & ~closed, first)); releaseWithdrawn(first)
    :: kind == WITHDRAW_REFUSED -> CHECK_MESSAGE(HAS(changePending, first)); changePending = changePending & ~BIT(first)
    :: kind == CONFIRM -> sendMessage(toHome[STREAM(round, organization)], CONFIRMED, 0, 0, 0)
    :: kind == OUTCOME -> receiveOutcome(round, organization)
    :: kind == ACTIVATE -> receiveActivate(round, organization)
    :: kind == NOTICE -> receiveNotice(round, organization)
    :: else -> receiveLockMessage(round, organization)
    fi;
    requestLockPass(organization)
}
