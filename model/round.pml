/* The round actor's handling of messages from participants. */

/* VoteTable.removeVote. */
inline removeVotes(pledges) {
    ready = ready & ~(pledges);
    outstanding = outstanding & ~(pledges);
    recalled = recalled & ~(pledges)
}

/* RoundEvaluation.releaseLocks with requeue. */
inline requeueRecalled(round) {
    changed = (BUG == EARLY_RECALL_IGNORED && phase[round] == OPEN -> 0 : pledgesOfRound[round] & recalled);
    removeVotes(changed);
    outstanding = outstanding | changed;
    sendToOwners(round, REQUEUE, changed)
}

/* RoundActor.withdrawPledge. */
inline withdrawAtHome(pledges) {
    homeWithdrawn = homeWithdrawn | (pledges);
    set = (BUG == WITHDRAWAL_KEEPS_VOTE -> 0 : pledges);
    removeVotes(set);
    /* Nothing reads it again, and clearing it merges equivalent states. */
    taken = taken & ~set
}

/* ParticipantMessages.checkVotes and VoteTable.addVotes. VOTES carries the READY, the IDLE and the TAKEN pledges. */
inline receiveVotes(round, organization) {
    set = (BUG == VOTE_AFTER_WITHDRAWAL_REJECTED -> 0 : homeWithdrawn & askedEarly);
    CHECK_MESSAGE(IS_SUBSET(first | second | third, outstanding | homeDeclined | set));
    ready = ready | (first & (BUG == VOTE_AFTER_DECLINE_COUNTS -> first : outstanding));
    taken = taken | (third & outstanding);
    outstanding = outstanding & ~(first | second | third);
    recordAnswer(round, organization, kind == ECHOING_VOTES);
    requestEvaluation(round)
}

/* ParticipantMessages.checkEffectReport, RoundActor.applyReport and Closing.applyDecline. */
inline receiveReport(round) {
    CHECK_MESSAGE(IS_SUBSET(first, (kind == EFFECT_EXPIRED -> homeCommitted : homeAccepted) & ~homeDeclined));
    homeDeclined = homeDeclined | first;
    if
    :: IS_DECIDED(round) ->
        set = (BUG == NO_NOTICE_AFTER_SETTLEMENT && HAS(settledRounds, round) -> 0 : first & homeCommitted);
        recordDeclined(round, set);
        updateSettlement(round)
    :: !IS_DECIDED(round) && (first & homeWithdrawn) != 0 -> CHECK_MESSAGE(BUG != DECLINE_AFTER_WITHDRAWAL_REJECTED)
    :: else ->
        /* A precommit may rest on these, so they stay in the round. */
        set = ((HAS_PRECOMMITTED(round) && BUG != DECLINE_BREAKS_PRECOMMIT) || BUG == DECLINED_PLEDGE_COMMITTED ->
                first & (firm | ready) : 0);
        removeVotes(first);
        ready = ready | set;
        homeExcluded = homeExcluded | (first & ~set);
        requestEvaluation(round)
    fi
}

/* ParticipantMessages.decideEvent and RoundActor.applyEvent. OFFER and WITHDRAW carry a pledge's index. */
inline receiveAtHome(round, organization) {
    receiveMessage(toHome[STREAM(round, organization)]);
    if
    :: kind == OFFER && phase[round] == OPEN ->
        homeAccepted = homeAccepted | BIT(first);
        changed = (replaces[first] == NONE -> 0 : BIT(replaces[first]));
        withdrawAtHome(changed);
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_ACCEPTED, first, 0, 0);
        requestEarlyEvaluation(round)
    :: kind == OFFER && phase[round] != OPEN ->
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_REFUSED, first, 0, 0)
    :: kind == WITHDRAW ->
        CHECK_MESSAGE(HAS(homeAccepted & ~homeWithdrawn & ~homeDeclined, first));
        if
        :: phase[round] == OPEN || BUG == LATE_WITHDRAWAL_ACCEPTED ->
            withdrawAtHome(BIT(first));
            sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_ACCEPTED, first, 0, 0)
        :: else -> sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_REFUSED, first, 0, 0)
        fi
    :: (kind == VOTES || kind == ECHOING_VOTES) && !IS_DECIDED(round) -> receiveVotes(round, organization)
    :: kind == RECALL && !IS_DECIDED(round) ->
        recalled = recalled | (first & ready & ~homeDeclined & ~(BUG == PRECOMMIT_RECALLED -> 0 : homePrecommitted));
        requestEarlyEvaluation(round)
    :: kind == CONFIRMED && HAS_CONFIRMATIONS(round) -> receiveConfirmed(round, organization)
    :: kind == APPLIED ->
        CHECK_MESSAGE((homeApplied & first) == 0 && second == (homeCommitted & first));
        homeApplied = homeApplied | first;
        recordAnswer(round, organization, true);
        requestEvaluation(round)
    :: kind == ACTIVATED ->
        CHECK_MESSAGE(IS_SUBSET(first, homeActivating));
        homeActivating = homeActivating & ~first;
        requestEvaluation(round)
    :: kind == EFFECT_DECLINED || kind == EFFECT_EXPIRED -> receiveReport(round)
    :: else /* A vote, a recall or a confirmation crossed the outcome or the last activation. */
    fi
}
