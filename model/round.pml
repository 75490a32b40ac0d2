/* The round actor's handling of messages from participants. */

/* Forgets the requests and the locks of `pledges`. */
inline removeVotes(pledges) {
    ready = ready & ~(pledges);
    outstanding = outstanding & ~(pledges);
    recalled = recalled & ~(pledges)
}

/* ParticipantMessages.checkVotes and Closing.addVotes. VOTES carries the READY, the IDLE and the TAKEN pledges. */
inline receiveVotes(round, organization) {
    CHECK_MESSAGE(IS_SUBSET(first | second | third, outstanding | homeDeclined));
    ready = ready | (first & (BUG == VOTE_AFTER_DECLINE_COUNTS -> first : outstanding));
    taken = taken | (third & outstanding);
    outstanding = outstanding & ~(first | second | third);
    recordAnswer(round, organization, kind == ECHOING_VOTES);
    requestEvaluation(round)
}

/* ParticipantMessages.checkEffectReport, RoundActor.applyReport and Closing.applyDecline. */
inline receiveReport(round) {
    CHECK_MESSAGE(IS_SUBSET(first, (kind == EFFECT_EXPIRED -> homeCommitted : homeAccepted) & ~homeWithdrawn & ~homeDeclined));
    homeDeclined = homeDeclined | first;
    if
    :: IS_DECIDED(round) ->
        set = (BUG == NO_NOTICE_AFTER_SETTLEMENT && HAS(settledRounds, round) -> 0 : first & homeCommitted);
        recordDeclined(round, set);
        updateSettlement(round)
    :: else ->
        /* Closing.retainsDeclined. */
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
        homeWithdrawn = homeWithdrawn | (replaces[first] == NONE -> 0 : BIT(replaces[first]));
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_ACCEPTED, first, 0, 0)
    :: kind == OFFER && phase[round] != OPEN ->
        sendMessage(toEscrow[STREAM(round, organization)], OFFER_REFUSED, first, 0, 0)
    :: kind == WITHDRAW ->
        CHECK_MESSAGE(HAS(homeAccepted & ~homeWithdrawn & ~homeDeclined, first));
        if
        :: phase[round] == OPEN || BUG == LATE_WITHDRAWAL_ACCEPTED ->
            homeWithdrawn = homeWithdrawn | BIT(first);
            sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_ACCEPTED, first, 0, 0)
        :: else -> sendMessage(toEscrow[STREAM(round, organization)], WITHDRAW_REFUSED, first, 0, 0)
        fi
    :: (kind == VOTES || kind == ECHOING_VOTES) && !IS_DECIDED(round) -> receiveVotes(round, organization)
    :: kind == RECALL && !IS_DECIDED(round) ->
        recalled = recalled | (first & ready & ~homeDeclined & ~(BUG == PRECOMMIT_RECALLED -> 0 : homePrecommitted));
        requestEvaluation(round)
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
