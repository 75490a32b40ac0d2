package dev.troth.core.clearing;

import dev.troth.proto.ConditionInputs;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntUnaryOperator;

/**
 * The pledges that a round calls, with their amounts. Every member's condition is true at these amounts. Immutable. With
 * intervals, a total is that of the interval in which it is largest.
 */
public interface Selection {
    boolean hasConditions();

    BitSet getMembers();

    /** Returns 0 for a pledge that is not a member. */
    long getCalledKw(int index);

    /** Returns the called kW of the members whose product is the round's. */
    long getTotalKw();

    /** Returns the called kW of those of {@code subset} whose product is the round's. */
    long getTotalKw(BitSet subset);

    /** As {@link #getTotalKw(BitSet)}, by interval. It is empty for a round without intervals. */
    default List<Long> listIntervalKw(BitSet subset) {
        return List.of();
    }

    /** Returns the largest set of members among {@code candidates} whose conditions are true at the called amounts. */
    BitSet solve(BitSet candidates);

    /** As {@link #solve}, for a restored selection in which a member's condition can be false beside all other members. */
    BitSet solveRestored(BitSet candidates);

    /**
     * Returns the inputs that are not empty, by owner index.
     *
     * @param pledges all members of the owners that get inputs
     */
    SortedMap<Integer, ConditionInputs> computeConditionInputs(BitSet pledges, IntUnaryOperator ownerIndexes);
}
