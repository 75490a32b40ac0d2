/* The properties. They read the state of all actors at once, which no actor can. */

hidden byte checkedPledge, checkedSlot, checkedSet, finalizedCount;

/* The homes' decisions, taken together, commit no capacity twice. The target rests on organizations that were reached. */
inline checkDecision(round) {
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        for (checkedSlot : 0 .. SLOT_COUNT - 1) {
            checkedSet = 0;
            for (other : 0 .. ROUND_COUNT - 1) {
                checkedSet = checkedSet | (HAS(window[other], checkedSlot) -> PLEDGES_OF(other, ownerOf[checkedPledge]) : 0)
            }
            assert(totalKw[checkedSet & homeCommitted] <= capacityKw[ownerOf[checkedPledge]])
        }
        assert(!HAS(homeCommitted, checkedPledge) || requiresAnyOf[checkedPledge] == 0 ||
                (requiresAnyOf[checkedPledge] & homeCommitted) != 0)
    }
    assert(MEETS_TARGET(round, solve[pledgesOfRound[round] & homeCommitted & closed]))
}

/* An agent acts at most once, and only if its condition holds among committed pledges whose owners were reached. */
inline checkEffects(pledges) {
    assert(((pledges) & effectIssued) == 0);
    assert(IS_SUBSET(pledges, solve[homeCommitted & closed]))
}

/* Holds once no message is in flight, no actor has work and no timer runs. */
inline checkFinalState() {
    assert(settledRounds == BIT(ROUND_COUNT) - 1);
    assert(accepted == homeAccepted && withdrawn == homeWithdrawn && resolved == accepted && changePending == 0);
    assert(committed == homeCommitted && effectIssued == committed);
    /* Other rounds were told TAKEN on the strength of these. */
    assert(IS_SUBSET(homePrecommitted, committed));
    finalizedCount = 0;
    for (other : 0 .. ROUND_COUNT - 1) {
        finalizedCount = finalizedCount + (phase[other] == FINALIZED -> 1 : 0)
    }
    assert(finalizedCount >= minFinalizedCount);
    for (checkedPledge : 0 .. PLEDGE_COUNT - 1) {
        assert(heldKw[checkedPledge] == 0 && lockState[checkedPledge] == UNLOCKED);
        /* A finalized round leaves out an acknowledged firm pledge only for its condition. */
        assert(!HAS(firm & accepted & ~withdrawn & ~committed, checkedPledge) || phase[roundOf[checkedPledge]] == ABORTED ||
                !HAS(solve[committed | BIT(checkedPledge)], checkedPledge))
    }
    skip
}
