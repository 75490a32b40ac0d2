package dev.troth.core.closing;

import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** What closing reads of a round's pledges. A pledge's index is its number minus 1, and an owner is an audience index. */
public interface ClosingPledges {
    int size();

    Offer parseOffer(int index);

    int getOwnerIndex(int index);

    long getKw(int index);

    /** Returns the kW that the pledge adds to the round's total. */
    long getCountedKw(int index);

    boolean isDeclined(int index);

    /** Returns whether a decline has made the pledge inactive. One that follows its withdrawal has not. */
    boolean isRemovedByDecline(int index);

    /** Returns the number of pledges of each member of the audience. */
    int[] countByOwner();

    boolean hasConditions();

    /** Returns the work of solving the round, in plain pledges. */
    int estimateSolverWork();

    boolean isShared(int index);

    boolean isConditional(int index);

    boolean isWithdrawn(int index);

    /** Returns whether the pledge was neither withdrawn nor left out after a decline. */
    boolean isActive(int index);

    /** Returns the organizations that have pledged. The caller must not change the set. */
    BitSet getOwners();

    /** The caller must not change the set. */
    BitSet getShared();

    BitSet selectDeclined();

    BitSet findOwners(BitSet pledges);

    BitSet selectByOwner(IntPredicate isSelectedOwner);

    Solver compileSolver(RoundTerms terms, Rules rules);
}
