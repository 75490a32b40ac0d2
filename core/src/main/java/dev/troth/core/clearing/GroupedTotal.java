package dev.troth.core.clearing;

import dev.troth.core.clearing.PackingSearch.Group;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A shrinking set of pledges, and an upper bound of the total of any subset whose groups fit their limits. A group counts
 * at most the largest sum of its initial members that fits, which depends on no price.
 */
final class GroupedTotal {
    private static final int NO_GROUP = -1;

    private final ConditionGraph graph;
    private final FixedPoint called;
    private final int[] groupByPledge;
    /** By pledge, what {@link #overflowsKw} counts of it. */
    private final long[] countedKw;
    /** By group, the counted kW of its members less its largest sum. */
    private final long[] overflowsKw;

    private final LargestSum largestSum = new LargestSum();
    /** The sum of the positive {@link #overflowsKw}. */
    private long totalOverflowKw;

    /** @param groups disjoint subsets of {@code members} */
    GroupedTotal(ConditionGraph graph, BitSet members, List<Group> groups) {
        this.graph = graph;
        called = new FixedPoint(graph, members, graph::getPledgedKw);
        groupByPledge = new int[graph.getPledgeCount()];
        Arrays.fill(groupByPledge, NO_GROUP);
        countedKw = new long[graph.getPledgeCount()];
        overflowsKw = new long[groups.size()];
        for (int group = 0; group < groups.size(); group++) {
            addGroup(group, groups.get(group));
        }
        called.setListener(this::countReduction);
    }

    FixedPoint getCalled() {
        return called;
    }

    long getUpperBoundKw() {
        return called.getTotalKw() - totalOverflowKw;
    }

    boolean isGrouped(int index) {
        return groupByPledge[index] != NO_GROUP;
    }

    /** Returns by how much the pledge can be lowered before the upper bound falls. */
    long getOverflowKw(int index) {
        return isGrouped(index) ? Math.max(0, overflowsKw[groupByPledge[index]]) : 0;
    }

    long getStepCount() {
        return largestSum.getStepCount();
    }

    private void addGroup(int groupIndex, Group group) {
        for (int index : group.pledgeIndexes()) {
            groupByPledge[index] = groupIndex;
            countedKw[index] = graph.addsToTotal(index) ? graph.getPledgedKw(index) : 0;
        }
        long[] amountsKw = group.pledgeIndexes().stream()
                .sorted()
                .mapToLong(index -> countedKw[index])
                .filter(kw -> kw > 0)
                .toArray();
        long largestKw = getStepCount() < FitSearch.getStageStepLimit(graph)
                ? largestSum.find(amountsKw, amountsKw.length, group.limitKw())
                : group.limitKw();
        overflowsKw[groupIndex] = Arrays.stream(amountsKw).sum() - largestKw;
        totalOverflowKw += Math.max(0, overflowsKw[groupIndex]);
    }

    private int countReduction(int index) {
        if (countedKw[index] > 0) {
            totalOverflowKw -= getOverflowKw(index);
            overflowsKw[groupByPledge[index]] -= countedKw[index] - called.getCalledKw(index);
            countedKw[index] = called.getCalledKw(index);
            totalOverflowKw += getOverflowKw(index);
        }
        return FixedPoint.ALL_COUNTERS;
    }
}
