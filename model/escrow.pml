/* The escrow actor. An assertion here is a check that the implementation reports as InvalidMessage. */

/* Capacity.getFreeKw: sets freeKw to what fits throughout `slots`, beside commitments, firm holds and some locks. */
inline getFreeKw(organization, slots, countedLocks) {
    freeKw = capacityKw[organization];
    for (slot : 0 .. SLOT_COUNT - 1) {
        usedKw = 0;
        for (other : 0 .. PLEDGE_COUNT - 1) {
            if
            :: ownerOf[other] == organization && HAS((slots) & window[roundOf[other]], slot) &&
                    (BUG != ONLY_EQUAL_WINDOWS_COMPETE || window[roundOf[other]] == (slots)) ->
                usedKw = usedKw + (HAS(firm, other) -> heldKw[other] : 0) +
                        (HAS(committed, other) || (IS_LOCKED(other) && HAS(countedLocks, other)) -> kw[other] : 0)
            :: else
            fi
        }
        freeKw = (capacityKw[organization] - usedKw < freeKw -> capacityKw[organization] - usedKw : freeKw)
    }
}

/* SharedClaim.getFittingKw: sets fittingKw, and leaves in freeKw what is unreserved in the round's window. */
inline getFittingKw(round, organization) {
    getFreeKw(organization, window[round], 0);
    fittingKw = 0;
    for (other : 0 .. PLEDGE_COUNT - 1) {
        if
        :: HAS(PLEDGES_OF(round, organization) & ~firm, other) && fittingKw + heldKw[other] <= freeKw ->
            fittingKw = fittingKw + heldKw[other]
        :: else
        fi
    }
}

/* Admission.checkPledge: sets limitKw. */
inline getAdmissionLimitKw(pledge) {
    if
    :: HAS(firm, pledge) ->
        getFreeKw(ownerOf[pledge], window[roundOf[pledge]], (BUG == FIRM_PLEDGE_IGNORES_SHARED -> 0 : ALL_PLEDGES));
        limitKw = freeKw;
        for (rival : 0 .. ROUND_COUNT - 1) {
            getFittingKw(rival, ownerOf[pledge]);
            if
            :: fittingKw > 0 && (window[rival] & window[roundOf[pledge]]) != 0 && BUG != FIRM_PLEDGE_IGNORES_SHARED ->
                getFreeKw(ownerOf[pledge], window[rival] & window[roundOf[pledge]], 0);
                limitKw = (freeKw - fittingKw < limitKw -> freeKw - fittingKw : limitKw)
            :: else
            fi
        }
    :: else ->
        getFittingKw(roundOf[pledge], ownerOf[pledge]);
        limitKw = freeKw - fittingKw
    fi
}

#define IS_CHANGEABLE(pledge) HAS(accepted & ~withdrawn & ~changePending & ~closed, pledge)
#define MAY_SUBMIT(pledge) (!HAS(submitted | closed, pledge) && (replaces[pledge] == NONE || IS_CHANGEABLE(replaces[pledge])))
#define MAY_WITHDRAW(pledge) (HAS(withdrawable & ~withdrawalRequested, pledge) && IS_CHANGEABLE(pledge))

/* PledgeCommands.submitPledge. A replacement holds only its increase, because the original keeps its hold. */
inline submitPledge(pledge) {
    submitted = submitted | BIT(pledge);
    first = replaces[pledge];
    second = (first == NONE -> kw[pledge] : (kw[pledge] > kw[first] -> kw[pledge] - kw[first] : 0));
    getAdmissionLimitKw(pledge);
    if
    :: second == 0 || second <= limitKw ->
        heldKw[pledge] = second;
        changePending = changePending | (first == NONE -> 0 : BIT(first));
        if
        :: BUG == REPLACEMENT_RELEASES_EARLY && first != NONE -> heldKw[first] = 0; heldKw[pledge] = kw[pledge]
        :: else
        fi;
        sendMessage(toHome[STREAM(roundOf[pledge], ownerOf[pledge])], OFFER, pledge, 0, 0);
        requestLockPass(ownerOf[pledge])
    :: else
    fi
}

/* PledgeCommands.withdrawPledge. */
inline withdrawPledge(pledge) {
    withdrawalRequested = withdrawalRequested | BIT(pledge);
    changePending = changePending | BIT(pledge);
    heldKw[pledge] = (BUG == WITHDRAWAL_RELEASES_EARLY -> 0 : heldKw[pledge]);
    sendMessage(toHome[STREAM(roundOf[pledge], ownerOf[pledge])], WITHDRAW, pledge, 0, 0)
}

/* LockScheduler.requestPass. */
inline requestLockPass(organization) {
    for (other : 0 .. PLEDGE_COUNT - 1) {
        if
        :: ownerOf[other] == organization &&
                (lockState[other] == QUEUED || lockState[other] == SUBSCRIBED || HAS(confirmedFirm, other)) ->
            dueOrganizations = dueOrganizations | BIT(organization)
        :: else
        fi
    }
}

inline releaseWithdrawn(pledge) {
    withdrawn = withdrawn | BIT(pledge);
    heldKw[pledge] = 0
}

inline issueEffects(pledges) {
    checkEffects(pledges);
    effectIssued = effectIssued | (pledges)
}

/* The part of HomeMessages.handleMessage that concerns one listed pledge. */
inline applyToPledge(pledge) {
    if
    :: kind == PREPARE && HAS(firm, pledge) -> confirmedFirm = confirmedFirm | BIT(pledge)
    :: kind == PREPARE && !HAS(firm, pledge) -> assert(lockState[pledge] == UNLOCKED); lockState[pledge] = QUEUED
    :: kind == REQUEUE -> assert(IS_RELEASABLE(pledge)); lockState[pledge] = QUEUED
    :: kind == RELEASE -> assert(IS_RELEASABLE(pledge)); lockState[pledge] = UNLOCKED
    :: kind == PRECOMMIT -> assert(IS_RELEASABLE(pledge)); lockState[pledge] = PRECOMMITTED
    :: kind == OUTCOME ->
        assert(!HAS(second & ~firm, pledge) || IS_LOCKED(pledge));
        lockState[pledge] = UNLOCKED;
        heldKw[pledge] = 0
    fi;
    /* A lock that is queued again keeps its queued_until. */
    queueExpired = queueExpired & ~(kind == REQUEUE -> 0 : BIT(pledge))
}

/* HomeMessages.handleMessage. An answer carries a pledge's index. OUTCOME carries the listed, committed and deferred. */
inline receiveAtEscrow(round, organization) {
    toEscrow[STREAM(round, organization)] ? kind, first, second, third;
    if
    :: kind == OFFER_ACCEPTED ->
        assert(!HAS(closed, first));
        accepted = accepted | BIT(first);
        heldKw[first] = kw[first];
        if
        :: replaces[first] != NONE -> releaseWithdrawn(replaces[first])
        :: else
        fi
    :: kind == OFFER_REFUSED -> heldKw[first] = 0
    :: kind == WITHDRAW_ACCEPTED -> assert(HAS(changePending & ~closed, first)); releaseWithdrawn(first)
    :: kind == WITHDRAW_REFUSED -> assert(HAS(changePending, first))
    :: kind == ACTIVATE -> assert(IS_SUBSET(first, committed & ~effectIssued)); issueEffects(first)
    :: else ->
        assert(IS_SUBSET(first, accepted & ~resolved) && ((kind == OUTCOME -> second : first) & withdrawn) == 0);
        closed = closed | PLEDGES_OF(round, organization);
        for (current : 0 .. PLEDGE_COUNT - 1) {
            if
            :: HAS(first, current) -> applyToPledge(current)
            :: else
            fi
        }
    fi;
    if
    :: kind == WITHDRAW_ACCEPTED || kind == WITHDRAW_REFUSED -> changePending = changePending & ~BIT(first)
    :: (kind == OFFER_ACCEPTED || kind == OFFER_REFUSED) && replaces[first] != NONE ->
        changePending = changePending & ~BIT(replaces[first])
    :: kind == OUTCOME && first != 0 ->
        assert(first == (accepted & PLEDGES_OF(round, organization)));
        resolved = resolved | first;
        committed = committed | second;
        issueEffects(second & ~third);
        sendMessage(toHome[STREAM(round, organization)], APPLIED, first, second, 0)
    :: else
    fi;
    requestLockPass(organization)
}

/* LockPass.isFree and recallLocks: sets rival to the first blocked round that competes with `pledge`, or to NONE. */
inline findBlockedRival(pledge) {
    rival = NONE;
    for (other : 0 .. ROUND_COUNT - 1) {
        rival = (rival == NONE && HAS(blockedRounds, other) && (window[other] & window[roundOf[pledge]]) != 0 -> other : rival)
    }
}

/* LockPass.isTaken and isFree, for a waiter or a subscriber. */
inline tryAnswer(pledge) {
    set = pledgesOfRound[roundOf[pledge]];
    for (other : 0 .. PLEDGE_COUNT - 1) {
        set = set | (lockState[other] == PRECOMMITTED -> BIT(other) : 0)
    }
    getFreeKw(ownerOf[pledge], window[roundOf[pledge]], set);
    limitKw = freeKw;
    getFreeKw(ownerOf[pledge], window[roundOf[pledge]], ALL_PLEDGES);
    findBlockedRival(pledge);
    if
    :: kw[pledge] > (BUG == TAKEN_BY_A_LOCK -> freeKw : limitKw) ->
        lockState[pledge] = TAKEN;
        takenVotes = takenVotes | BIT(pledge)
    :: else ->
        if
        :: kw[pledge] > freeKw || (rival != NONE && BUG != BLOCKED_RIVAL_PASSED) ->
            blockedRounds = blockedRounds | (lockState[pledge] == QUEUED -> BIT(roundOf[pledge]) : 0)
        :: else ->
            if
            :: lockState[pledge] == QUEUED -> lockState[pledge] = LOCKED; readyVotes = readyVotes | BIT(pledge)
            :: else -> lockState[pledge] = UNLOCKED; idleVotes = idleVotes | (BUG == NO_IDLE_VOTE -> 0 : BIT(pledge))
            fi
        fi
    fi
}

/* EscrowMessages.sendVotes. BUSY is left out, because the home treats it as ASKED. */
inline sendVotes(organization) {
    for (receiver : 0 .. ROUND_COUNT - 1) {
        set = pledgesOfRound[receiver];
        if
        :: ((readyVotes | idleVotes | takenVotes) & set) != 0 ->
            sendMessage(toHome[STREAM(receiver, organization)], VOTES, readyVotes & set, idleVotes & set, takenVotes & set)
        :: else
        fi;
        if
        :: (recalls & set) != 0 && BUG != NO_RECALL ->
            sendMessage(toHome[STREAM(receiver, organization)], RECALL, recalls & set, 0, 0)
        :: else
        fi
    }
}

/* LockPass.run. A configuration lists its rounds, and its shared pledges, in descending priority. */
inline runLockPass(organization) {
    readyVotes = confirmedFirm & pledgesOfOrganization[organization];
    confirmedFirm = confirmedFirm & ~readyVotes;
    idleVotes = 0;
    takenVotes = 0;
    recalls = 0;
    blockedRounds = 0;
    for (changed : QUEUED .. SUBSCRIBED) {
        for (current : 0 .. PLEDGE_COUNT - 1) {
            if
            :: ownerOf[current] == organization && lockState[current] == changed ->
                if
                :: HAS(queueExpired, current) ->
                    lockState[current] = SUBSCRIBED;
                    queueExpired = queueExpired & ~BIT(current)
                :: else -> tryAnswer(current)
                fi
            :: else
            fi
        }
    }
    for (current : 0 .. PLEDGE_COUNT - 1) {
        findBlockedRival(current);
        if
        :: ownerOf[current] == organization && lockState[current] == LOCKED && rival < roundOf[current] ->
            lockState[current] = RECALLED;
            recalls = recalls | BIT(current)
        :: else
        fi
    }
    sendVotes(organization);
    dueOrganizations = dueOrganizations & ~BIT(organization)
}

#define MAY_EXPIRE(pledge) ((lockState[pledge] == QUEUED || IS_RELEASABLE(pledge)) && !HAS(queueExpired, pledge))

inline expireQueueTime(pledge) {
    queueExpired = queueExpired | BIT(pledge);
    lockState[pledge] = (BUG == LOCK_RELEASED_ON_TIMEOUT && IS_LOCKED(pledge) -> UNLOCKED : lockState[pledge]);
    requestLockPass(ownerOf[pledge])
}
