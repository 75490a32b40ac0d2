/* The properties. They read the state of all actors at once, which no actor can. */

mtype = {
    ALL_PROPERTIES, NO_DOUBLE_COUNT, COVERED_GRANT, CONSUMED_DECLINE, SOUND_DECISION, FRESH_DECISION, JUSTIFIED_ABORT,
    PROMPT_DECISION, SOUND_EFFECT, FRESH_EFFECT, COMPLETE_EFFECTS, NO_DEADLOCK, NO_LIVELOCK, NO_MUTUAL_ABORT,
    FINAL_ABANDONMENT, JUSTIFIED_EXCLUSION
};

/* The search for a planted bug checks only the property that must catch it. */
#define CHECK(property, condition) assert((PROPERTY != ALL_PROPERTIES && PROPERTY != property) || (condition))

/* By claim: the least kW that were not taken since its deadline, and the most granted kW that were declined. */
byte minFreeKw[CLAIM_COUNT], minTakenKw[CLAIM_COUNT];

hidden byte checkedClaim, checkedRival, checkedRound, checkedSlot, countedKw, slotTakenKw, finalizedCount, cancelled;

inline checkCapacity() {
    for (checkedClaim : 0 .. CLAIM_COUNT - 1) {
        CHECK(COVERED_GRANT, claims[checkedClaim].grantedKw <= grants[checkedClaim].report.grantedKw + abandonedGrantKw[checkedClaim]);
        for (checkedSlot : 0 .. SLOT_COUNT - 1) {
            countedKw = 0;
            slotTakenKw = 0;
            for (checkedRound : 0 .. ROUND_COUNT - 1) {
                checkedRival = CLAIM(checkedRound, OWNER_OF(checkedClaim));
                if
                :: HAS(window[checkedRound] & window[ROUND_OF(checkedClaim)], checkedSlot) ->
                    countedKw = countedKw + sumKw[claimPledges[checkedRival] & committed] + claims[checkedRival].grantedKw;
                    slotTakenKw = slotTakenKw + takenKw[checkedRival];
                    /* CONSUMED_DECLINE checks that these kW never become free. */
                    slotTakenKw = slotTakenKw + (checkedRival == checkedClaim -> 0 : grants[checkedRival].declinedKw)
                :: else
                fi
            }
            CHECK(NO_DOUBLE_COUNT, MAX(countedKw, slotTakenKw) <= capacityKw[OWNER_OF(checkedClaim)]);
            if
            :: phase[ROUND_OF(checkedClaim)] == OPEN
            :: IS_DECIDED(ROUND_OF(checkedClaim)) -> minFreeKw[checkedClaim] = 0
            :: else ->
                minFreeKw[checkedClaim] = MAX(0, MIN(minFreeKw[checkedClaim], capacityKw[OWNER_OF(checkedClaim)] - slotTakenKw))
            fi
        }
    }
    skip
}

inline checkSelection(round, members) {
    CHECK(SOUND_DECISION, solved[members] == members &&
        IS_SUBSET(solved[members | (roundPledges[round] & homeActive & ~sharedPledges)], members));
    CHECK(FRESH_DECISION, sumKw[solved[members & fresh]] >= targetKw[round])
}

inline checkExclusions(round, needed) {
    FOR_CLAIMS(checkedClaim, round) {
        CHECK(JUSTIFIED_EXCLUSION, phase[round] == GRACE_ELAPSED ||
            (HAS(pastCutoffRounds, round) && claims[checkedClaim].expectedKw <= claims[checkedClaim].grantedKw) ||
            SHARED_KW(checkedClaim, needed) <= claims[checkedClaim].grantedKw || minFreeKw[checkedClaim] <= claims[checkedClaim].grantedKw)
    }
    skip
}

/* The home is about to send a message that issues the effects of `pledges`. */
inline checkEffects(claim, pledges) {
    CHECK(FRESH_EFFECT, IS_SUBSET(pledges, solved[committed & homeActive & (fresh | claimPledges[claim])]))
}

inline checkFinalState() {
    CHECK(NO_DEADLOCK, resolved == ALL_PLEDGES);
    cancelled = declined;
    for (checkedClaim : 0 .. CLAIM_COUNT - 1) {
        cancelled = cancelled | (HAS(retiredByOwner | retiredByHome, checkedClaim) -> claimPledges[checkedClaim] : 0)
    }
    CHECK(COMPLETE_EFFECTS, IS_SUBSET(solved[committed & ~cancelled], issued) &&
        (ownerLost & ~cancelled) == (committed & ~cancelled & ~solved[committed & ~cancelled]));
    CHECK(FINAL_ABANDONMENT, (abandoned & issued) == 0);
    for (checkedClaim : 0 .. CLAIM_COUNT - 1) { CHECK(CONSUMED_DECLINE, takenKw[checkedClaim] >= minTakenKw[checkedClaim]) }
    finalizedCount = 0;
    for (checkedRound : 0 .. ROUND_COUNT - 1) { finalizedCount = finalizedCount + (phase[checkedRound] == FINALIZED) }
    CHECK(NO_MUTUAL_ABORT, finalizedCount >= minFinalizedCount)
}
