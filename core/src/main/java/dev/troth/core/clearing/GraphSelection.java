package dev.troth.core.clearing;

import dev.troth.proto.ConditionInputs;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The selection of a round without intervals. */
final class GraphSelection implements Selection {
    private final ConditionGraph graph;
    private final BitSet members;
    private final IntToLongFunction calledKw;
    private final long totalKw;

    GraphSelection(ConditionGraph graph, BitSet members, IntToLongFunction calledKw, long totalKw) {
        this.graph = graph;
        this.members = members;
        this.calledKw = calledKw;
        this.totalKw = totalKw;
    }

    @Override
    public boolean hasConditions() {
        return graph.hasConditions();
    }

    @Override
    public BitSet getMembers() {
        return (BitSet) members.clone();
    }

    @Override
    public long getCalledKw(int index) {
        return members.get(index) ? calledKw.applyAsLong(index) : 0;
    }

    @Override
    public long getTotalKw() {
        return totalKw;
    }

    @Override
    public long getTotalKw(BitSet subset) {
        return subset.stream()
                .filter(graph::addsToTotal)
                .mapToLong(this::getCalledKw)
                .sum();
    }

    @Override
    public BitSet solve(BitSet candidates) {
        BitSet omitted = getMembers();
        omitted.andNot(candidates);
        return omitted.isEmpty() ? getMembers() : solveRestored(candidates);
    }

    @Override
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

    @Override
    public SortedMap<Integer, ConditionInputs> computeConditionInputs(BitSet pledges, IntUnaryOperator ownerIndexes) {
        return graph.hasConditions() && !pledges.isEmpty()
                ? new ConditionInputsBuilder(graph, new FixedPoint(graph, members, calledKw), pledges, ownerIndexes)
                        .build()
                : Collections.emptySortedMap();
    }
}
