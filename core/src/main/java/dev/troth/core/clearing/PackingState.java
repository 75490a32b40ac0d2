package dev.troth.core.clearing;

import dev.troth.core.clearing.PackingSearch.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A node of a {@link PackingSearch}: the kept, dropped and undecided pledges. A change costs in proportion to the groups
 * and conditions that it affects, and not to the size of the round.
 */
final class PackingState {
    private static final int NO_GROUP = -1;
    private static final long STEPS_PER_DECISION = 8;
    /** A group with room for this many of its largest undecided pledge is bounded by its limit and total alone. */
    private static final long UNSCANNED_PLEDGE_COUNT = 12;

    private static final long LIST_ELEMENTS_PER_STEP = 4;

    private final ConditionGraph graph;
    private final long targetKw;
    private final IntToLongFunction minKwByPledge;
    private final int[][] pledgesByGroup;
    private final int[] groupByPledge;
    /** By group, the {@link FixedPoint} mask of the counters that all its pledges feed. */
    private final int[] commonCounters;
    /** By group, its limit less the least kW of its kept pledges. */
    private final UndoableArray remainingKw;
    /** By pledge, 1 if it is kept. */
    private final UndoableArray keptFlags;

    /** That of all candidates, and then that of the carrying ones if they differ. */
    private final List<Relaxation> relaxations = new ArrayList<>();

    private final List<UndoableArray> arrays = new ArrayList<>();
    private final LargestSum largestSum = new LargestSum();
    private final long[] undecidedKw;
    private boolean hasLostKeptPledge;
    private long stepCount;

    /**
     * @param carrying the pledges that may count toward {@code targetKw}
     * @param groups disjoint and not empty subsets of {@code candidates}
     * @param minKwByPledge the least kW that a kept pledge uses of its group's limit
     */
    PackingState(
            ConditionGraph graph,
            long targetKw,
            BitSet candidates,
            BitSet carrying,
            List<Group> groups,
            IntToLongFunction minKwByPledge) {
        this(graph, targetKw, candidates, carrying, groups, minKwByPledge, graph::getPledgedKw);
    }

    /** @param kwByPledge the amount of each candidate; that of a member of {@code groups} must be its pledged kW */
    PackingState(
            ConditionGraph graph,
            long targetKw,
            BitSet candidates,
            BitSet carrying,
            List<Group> groups,
            IntToLongFunction minKwByPledge,
            IntToLongFunction kwByPledge) {
        this.graph = graph;
        this.targetKw = targetKw;
        this.minKwByPledge = minKwByPledge;
        pledgesByGroup = new int[groups.size()][];
        groupByPledge = new int[graph.getPledgeCount()];
        Arrays.fill(groupByPledge, NO_GROUP);
        commonCounters = new int[groups.size()];
        remainingKw = new UndoableArray(groups.size());
        keptFlags = new UndoableArray(graph.getPledgeCount());
        arrays.addAll(List.of(remainingKw, keptFlags));
        int maxGroupSize = 0;
        for (int group = 0; group < groups.size(); group++) {
            int[] indexes = groups.get(group).pledgeIndexes().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            pledgesByGroup[group] = indexes;
            maxGroupSize = Math.max(maxGroupSize, indexes.length);
            remainingKw.add(group, groups.get(group).limitKw());
            commonCounters[group] = FixedPoint.ALL_COUNTERS;
            for (int index : indexes) {
                groupByPledge[index] = group;
                commonCounters[group] &= FixedPoint.findCommonCounters(graph, indexes[0], index);
            }
        }
        undecidedKw = new long[maxGroupSize];
        relaxations.add(new Relaxation(candidates, kwByPledge, /* isCarrying= */ false));
        BitSet carried = PledgeSets.filter(candidates, carrying::get);
        if (!carried.equals(candidates)) {
            relaxations.add(new Relaxation(carried, kwByPledge, /* isCarrying= */ true));
        }
    }

    /** Returns the result of {@link #propagate}. */
    boolean keepPledge(int index) {
        keptFlags.add(index, 1);
        remainingKw.add(groupByPledge[index], -minKwByPledge.applyAsLong(index));
        relaxations.forEach(relaxation -> relaxation.markChanged(groupByPledge[index]));
        return propagate();
    }

    /** Returns the result of {@link #propagate}. */
    boolean dropPledge(int index) {
        relaxations.getFirst().removePledge(index);
        return propagate();
    }

    /** Drops the pledges that cannot hold or fit any more. Returns false if no valid set is left; then pop a savepoint. */
    boolean propagate() {
        stepCount += STEPS_PER_DECISION;
        return relaxations.getFirst().propagate() && relaxations.getLast().propagate();
    }

    void pushSavepoint() {
        arrays.forEach(UndoableArray::pushSavepoint);
        relaxations.forEach(relaxation -> relaxation.fixedPoint.pushSavepoint());
    }

    void popSavepoint() {
        arrays.forEach(UndoableArray::popSavepoint);
        for (Relaxation relaxation : relaxations) {
            relaxation.fixedPoint.popSavepoint();
            while (!relaxation.changedGroups.isEmpty()) {
                relaxation.isChanged[relaxation.changedGroups.removeFirst()] = false;
            }
        }
        hasLostKeptPledge = false;
    }

    boolean isUndecided(int index) {
        return keptFlags.get(index) == 0 && relaxations.getFirst().fixedPoint.getCalledKw(index) > 0;
    }

    /** Returns whether the pledge has one possible amount, and conditions see it only as part of a sum. */
    boolean isIndependent(int index) {
        int counter = graph.getResourceCounter(index);
        Leaves leaves = graph.getLeaves();
        boolean isResourceRequired = (commonCounters[groupByPledge[index]] & FixedPoint.RESOURCE_BIT) == 0
                && counter != ConditionGraph.NO_COUNTER
                && leaves.getFirstLeaf(counter) < leaves.getFirstLeaf(counter + 1);
        return !isResourceRequired
                && graph.getPledgeCounter(index) == ConditionGraph.NO_COUNTER
                && minKwByPledge.applyAsLong(index) == graph.getPledgedKw(index);
    }

    /** Returns the candidates that are not dropped. */
    BitSet getMembers() {
        return relaxations.getFirst().fixedPoint.getMembers();
    }

    long getStepCount() {
        long total = stepCount + largestSum.getStepCount() / LIST_ELEMENTS_PER_STEP;
        for (Relaxation relaxation : relaxations) {
            total += relaxation.fixedPoint.getStepCount();
        }
        return total;
    }

    /**
     * A fixed point in which a group adds to its common counters only the most that fits its limit. It contains every
     * valid set below the node, and is exact once no pledge is undecided.
     */
    private final class Relaxation implements FixedPoint.ReductionListener {
        final FixedPoint fixedPoint;
        final ArrayDeque<Integer> changedGroups = new ArrayDeque<>();
        final boolean[] isChanged = new boolean[pledgesByGroup.length];

        private final boolean isCarrying;
        /** By group, what it adds to its common counters. */
        private final UndoableArray boundsKw = new UndoableArray(pledgesByGroup.length);
        /** By group, the kW of its members. */
        private final UndoableArray totalsKw = new UndoableArray(pledgesByGroup.length);
        /** By group, the largest undecided amount at its last scan, or 0 before the first. */
        private final UndoableArray largestKw = new UndoableArray(pledgesByGroup.length);

        Relaxation(BitSet candidates, IntToLongFunction kwByPledge, boolean isCarrying) {
            this.isCarrying = isCarrying;
            fixedPoint = new FixedPoint(graph, candidates, kwByPledge);
            fixedPoint.setListener(this);
            arrays.addAll(List.of(boundsKw, totalsKw, largestKw));
            candidates.stream()
                    .filter(index -> groupByPledge[index] != NO_GROUP)
                    .forEach(index -> {
                        boundsKw.add(groupByPledge[index], graph.getPledgedKw(index));
                        totalsKw.add(groupByPledge[index], graph.getPledgedKw(index));
                        markChanged(groupByPledge[index]);
                    });
        }

        @Override
        public int onReduction(int index) {
            if (!isCarrying) {
                hasLostKeptPledge |= keptFlags.get(index) != 0;
                if (relaxations.size() > 1) {
                    relaxations.getLast().removePledge(index);
                }
            }
            int group = groupByPledge[index];
            if (group == NO_GROUP) {
                return FixedPoint.ALL_COUNTERS;
            }
            totalsKw.add(group, -graph.getPledgedKw(index));
            markChanged(group);
            return FixedPoint.ALL_COUNTERS & ~commonCounters[group];
        }

        void removePledge(int index) {
            fixedPoint.reduceKw(index, fixedPoint.getCalledKw(index));
        }

        void markChanged(int group) {
            if (!isChanged[group]) {
                isChanged[group] = true;
                changedGroups.addLast(group);
            }
        }

        boolean propagate() {
            while (fixedPoint.propagateWhileTotalAtLeast(targetKw) && !hasLostKeptPledge) {
                if (changedGroups.isEmpty()) {
                    return true;
                }
                int group = changedGroups.removeFirst();
                tightenBound(group);
                isChanged[group] = false;
            }
            return false;
        }

        private void tightenBound(int group) {
            long scanLimitKw = UNSCANNED_PLEDGE_COUNT * largestKw.get(group);
            long boundKw = scanLimitKw > 0 && remainingKw.get(group) > scanLimitKw
                    ? Math.min(boundsKw.get(group), totalsKw.get(group))
                    : scanGroup(group);
            long deltaKw = boundKw - boundsKw.get(group);
            boundsKw.add(group, deltaKw);
            fixedPoint.addToCounters(pledgesByGroup[group][0], deltaKw, commonCounters[group]);
        }

        /** Drops the pledges that no longer fit, and returns the group's bound. */
        private long scanGroup(int group) {
            long maxKw = 0;
            int undecidedCount = 0;
            long keptKw = 0;
            long divisibleKw = 0;
            for (int index : pledgesByGroup[group]) {
                long kw = fixedPoint.getCalledKw(index);
                if (kw == 0) {
                    continue;
                }
                long minKw = minKwByPledge.applyAsLong(index);
                if (keptFlags.get(index) != 0) {
                    keptKw += minKw;
                } else if (minKw <= remainingKw.get(group)) {
                    undecidedKw[undecidedCount++] = minKw;
                    maxKw = Math.max(maxKw, minKw);
                } else {
                    removePledge(index);
                    continue;
                }
                divisibleKw += kw - minKw;
            }
            stepCount += pledgesByGroup[group].length;
            long freeKw = Math.min(remainingKw.get(group), boundsKw.get(group) - keptKw);
            long addedKw = divisibleKw >= freeKw
                    ? freeKw
                    : Math.min(freeKw, divisibleKw + largestSum.find(undecidedKw, undecidedCount, freeKw));
            largestKw.add(group, maxKw - largestKw.get(group));
            return keptKw + addedKw;
        }
    }
}
