package dev.troth.checker;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundDecided;
import java.util.BitSet;
import java.util.function.Predicate;

/** Judges which pledges a decision selected. Votes justify that up to version 3, and grants from version 4. */
interface SelectionChecker {
    /** Returns whether the round was right to abort with TARGET_NOT_MET and the shortfall of {@code decision}. */
    boolean justifiesShortfall(RoundDecided decision);

    /** Returns a test for the pledges that an aborted round may call CAPACITY_TAKEN. */
    Predicate<HomePledge> matchUnattainable();

    /** Checks a finalization, apart from what the result leaves to the caller. */
    Selection checkSelection(OutcomeSummary summary, long timeMillis);

    /**
     * What a finalization must agree with.
     *
     * @param members the set that the cap rule runs on
     * @param awaitsOwner whether waiting for an answer could have avoided a deferral
     */
    record Selection(BitSet members, Predicate<HomePledge> hasValidDisposition, boolean awaitsOwner) {}
}
