package dev.troth.core.clearing;

import dev.troth.proto.ConditionInputs;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The pledges that a round calls, with their amounts. Every member's condition is true at these amounts. Immutable. */
public final class Selection {
    private final ConditionGraph graph;
    private final BitSet members;
    private final IntToLongFunction calledKw;
    private final long totalKw;

    Selection(ConditionGraph graph, BitSet members, IntToLongFunction calledKw, long totalKw) {
        this.graph = graph;
        this.members = members;
        this.calledKw = calledKw;
        this.totalKw = totalKw;
    }

    public boolean hasConditions() {
        return graph.hasConditions();
    }

    public BitSet getMembers() {
        return (BitSet) members.clone();
    }

    /** Returns 0 for a pledge that is not a member. */
    public long getCalledKw(int index) {
        return members.get(index) ? calledKw.applyAsLong(index) : 0;
    }

    /** Returns the called kW of the members whose product is the round's. */
    public long getTotalKw() {
        return totalKw;
    }

    /** Returns the called kW of those of {@code subset} whose product is the round's. */
    public long getTotalKw(BitSet subset) {
        return subset.stream()
                .filter(graph::addsToTotal)
                .mapToLong(this::getCalledKw)
                .sum();
    }

    /** Returns the largest set of members among {@code candidates} whose conditions are true at the called amounts. */
    public BitSet solve(BitSet candidates) {
        BitSet omitted = getMembers();
        omitted.andNot(candidates);
        return omitted.isEmpty() ? getMembers() : solveRestored(candidates);
    }

    /** As {@link #solve}, for a restored selection in which a member's condition can be false beside all other members. */
    public BitSet solveRestored(BitSet candidates) {
        BitSet result = getMembers();
        result.and(candidates);
        if (!graph.hasConditions()) {
            return result;
        }
        var fixedPoint = new FixedPoint(graph, result, calledKw);
        fixedPoint.propagate();
        return fixedPoint.getMembers();
    }

    /**
     * Returns the inputs that are not empty, by owner index.
     *
     * @param pledges all members of the owners that get inputs
     */
    public SortedMap<Integer, ConditionInputs> computeConditionInputs(BitSet pledges, IntUnaryOperator ownerIndexes) {
        return graph.hasConditions() && !pledges.isEmpty()
                ? new ConditionInputsBuilder(graph, new FixedPoint(graph, members, calledKw), pledges, ownerIndexes)
                        .build()
                : Collections.emptySortedMap();
    }
}
