/* The properties. They read the state of all actors at once, which no actor can. */

mtype = {
    ALL_PROPERTIES, NO_DOUBLE_COUNT, NO_INVALID_MESSAGE, SOUND_ADMISSION, SOUND_DECISION, FRESH_DECISION, SOUND_EFFECT,
    FRESH_EFFECT, COMPLETE_NOTICES, SOUND_SETTLEMENT, AGREEMENT, FIRM_COUNTED, SOUND_PRECOMMIT, NO_DEADLOCK, NO_LIVELOCK,
    NO_MUTUAL_ABORT
};

/* The search for a planted bug checks only the property that must catch it. */
#define CHECK(property, condition) assert((PROPERTY != ALL_PROPERTIES && PROPERTY != property) || (condition))

/* A check whose failure the implementation logs as InvalidMessage. */
#define CHECK_MESSAGE(condition) CHECK(NO_INVALID_MESSAGE, condition)

/* The pledges of the home, and of the organizations that have answered recently and owe no answer. */
#define FRESH (homePledges | (answered & ~(stale | awaited | silent)))

hidden byte checkedPledge, checkedRound, checkedSlot, checkedSet, checkedOriginal, checkedSuccessor, finalizedCount;

/* A pledge and its replacement together consume the larger of their amounts. */
inline removeSmallerVersions(pledges) {
    for (checkedSuccessor : 0 .. PLEDGE_COUNT - 1) {
        checkedOriginal = replaces[checkedSuccessor];
        if
        :: checkedOriginal != NONE && HAS(pledges, checkedSuccessor) && HAS(pledges, checkedOriginal) ->
            pledges = pledges & ~BIT((kw[checkedSuccessor] > kw[checkedOriginal] -> checkedOriginal : checkedSuccessor))
        :: else
        fi
    }
}

/* The homes' decisions and the declined holds and locks, taken together, use no capacity twice. */
inline checkCapacity() {
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        for (checkedSlot : 0 .. SLOT_COUNT - 1) {
            checkedSet = 0;
            for (checkedRound : 0 .. ROUND_COUNT - 1) {
                checkedSet = checkedSet |
                        (HAS(window[checkedRound], checkedSlot) -> PLEDGES_OF(checkedRound, ownerOf[checkedPledge]) : 0)
            }
            checkedSet = checkedSet & (homeCommitted | consumedByDecline);
            removeSmallerVersions(checkedSet);
            CHECK(NO_DOUBLE_COUNT, totalKw[checkedSet] <= capacityKw[ownerOf[checkedPledge]])
        }
    }
}

/* Holds for the step after which a round can no longer abort: its first precommit, or else its decision. */
inline checkIrrevocableStep(round, pledges) {
    CHECK(FRESH_DECISION, MEETS_TARGET(round, solve[(pledges) & FRESH]));
    CHECK(SOUND_DECISION, ((pledges) & homeDeclined) == 0 && !HAS(endedRounds, round))
}

inline checkDecision(round) {
    checkCapacity();
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        CHECK(SOUND_DECISION, !HAS(homeCommitted, checkedPledge) ||
                totalKw[requiredPledges[checkedPledge] & homeCommitted] >= requiredKw[checkedPledge])
    }
    CHECK(SOUND_DECISION, MEETS_TARGET(round, solve[MEMBERS(round) & reached]));
    CHECK(FRESH_DECISION, MEETS_TARGET(round, solve[MEMBERS(round) & ~silent]));
    if
    :: !HAS_PRECOMMITTED(round) -> checkIrrevocableStep(round, MEMBERS(round))
    :: else
    fi
}

/* The home makes an effect due only if it rests on undeclined pledges of fresh organizations, or of its own. */
inline checkDueEffects(round, pledges) {
    checkedSet = MEMBERS(round) & ~homeDeclined;
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        CHECK(FRESH_EFFECT, !HAS((pledges) & checkedSet, checkedPledge) || HAS(
                solve[solve[checkedSet & FRESH] | (checkedSet & pledgesOfOrganization[ownerOf[checkedPledge]])], checkedPledge))
    }
}

/* An agent acts at most once, within the window, and only if its condition holds among owners that were reached. */
inline checkIssuedEffects(round, organization, pledges) {
    CHECK(SOUND_EFFECT, IS_SUBSET(pledges, solve[homeCommitted & ~(declined & pledgesOfOrganization[organization])]));
    CHECK(SOUND_EFFECT, ((pledges) & (effectIssued | declined | conditionLost | windowEnded)) == 0);
    CHECK(SOUND_EFFECT, IS_SUBSET(pledges, solve[homeCommitted & reached]));
    CHECK(SOUND_SETTLEMENT, (pledges) == 0 || !HAS(settledRounds, round));
    /* If the home has learned of a decline since it made the effect due, the notice is on its way. */
    CHECK(COMPLETE_NOTICES, IS_SUBSET(pledges, solve[homeCommitted & ~homeDeclined] | homeLost) || HAS(noticeDueRounds, round))
}

/* Every effect of a settled round is issued or cancelled. */
inline checkSettlement(round) {
    CHECK(SOUND_SETTLEMENT, IS_SUBSET(MEMBERS(round), committed & (effectIssued | declined | expired | homeLost)))
}

/* The notices have told each participant exactly what was lost. */
inline checkNotices() {
    checkedSet = solve[committed & ~declined & ~expired];
    CHECK(COMPLETE_NOTICES, (committed & (conditionLost | declined | expired)) == (committed & ~checkedSet));
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        checkedRound = roundOf[checkedPledge];
        CHECK(COMPLETE_NOTICES,
                remainingKw[STREAM(checkedRound, ownerOf[checkedPledge])] == totalKw[checkedSet & pledgesOfRound[checkedRound]]);
        CHECK(COMPLETE_NOTICES, !HAS(checkedSet, checkedPledge) ||
                HAS(targetLost, checkedPledge) == !MEETS_TARGET(checkedRound, checkedSet & pledgesOfRound[checkedRound]))
    }
}

/* The round of the highest priority settles by messages alone, without waiting for another round's deadline. */
inline checkBeforeDeadline() {
    CHECK(NO_DEADLOCK, timersEnabled || !IS_IDLE || phase[0] == OPEN || HAS(settledRounds, 0))
}

/* Holds once no message is in flight, no actor has work and no timer runs. */
inline checkFinalState() {
    CHECK(NO_DEADLOCK, settledRounds == BIT(ROUND_COUNT) - 1);
    CHECK(AGREEMENT, accepted == homeAccepted && withdrawn == homeWithdrawn && resolved == accepted && changePending == 0);
    CHECK(AGREEMENT, committed == homeCommitted && ((declined & accepted) | expired) == homeDeclined);
    CHECK(AGREEMENT, IS_SUBSET(solve[committed & ~homeDeclined], effectIssued) && IS_SUBSET(effectIssued, committed));
    /* Other rounds were told TAKEN on the strength of these. */
    CHECK(SOUND_PRECOMMIT, IS_SUBSET(homePrecommitted, committed));
    checkCapacity();
    checkNotices();
    finalizedCount = 0;
    for (checkedRound : 0 .. ROUND_COUNT - 1) {
        finalizedCount = finalizedCount + (phase[checkedRound] == FINALIZED -> 1 : 0)
    }
    CHECK(NO_MUTUAL_ABORT, finalizedCount >= minFinalizedCount);
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        CHECK(NO_DEADLOCK, heldKw[checkedPledge] == 0 && lockState[checkedPledge] == UNLOCKED);
        /* A finalized round leaves out an acknowledged firm pledge only for its condition or a decline. */
        CHECK(FIRM_COUNTED, !HAS(firm & accepted & ~withdrawn & ~declined & ~committed, checkedPledge) ||
                phase[roundOf[checkedPledge]] == ABORTED || !HAS(solve[committed | BIT(checkedPledge)], checkedPledge))
    }
    skip
}
