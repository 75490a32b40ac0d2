package dev.troth.core.clearing;

import static dev.troth.core.clearing.ConditionGraph.NO_COUNTER;
import static dev.troth.core.clearing.ConditionGraph.PARTICIPANTS;
import static dev.troth.core.clearing.ConditionGraph.TOTAL;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A set of pledges with their called amounts, which only shrinks. After {@link #propagate}, it is the greatest subset in
 * which every member's condition is true. Each leaf, gate and pledge changes at most once, so the work is linear.
 */
final class FixedPoint {
    // The bits of a mask of the counters that a pledge feeds.
    static final int TOTAL_BIT = 1;
    private static final int ZONE_BIT = 2;
    private static final int PLEDGE_BIT = 4;
    static final int RESOURCE_BIT = 8;
    static final int ALL_COUNTERS = TOTAL_BIT | ZONE_BIT | PLEDGE_BIT | RESOURCE_BIT;

    interface ReductionListener {
        /** Returns the mask of the counters that the reduction of a member lowers. The listener maintains the others. */
        int onReduction(int index);
    }

    private final ConditionGraph graph;
    private final Leaves leaves;
    /** By pledge; 0 for a pledge that is not a member. */
    private final UndoableArray calledKw;

    private final UndoableArray counterValues;
    /** By counter. */
    private final UndoableArray falseLeafCounts;
    /** By gate. */
    private final UndoableArray falseChildCounts;

    private final List<UndoableArray> arrays;
    /** The counters that may have fallen below the threshold of a leaf that is still true. */
    private final ArrayDeque<Integer> worklist = new ArrayDeque<>();

    private ReductionListener listener = _ -> ALL_COUNTERS;
    private long stepCount;

    /** Starts from all {@code candidates}, at the kW that {@code amounts} gives, and evaluates no condition yet. */
    FixedPoint(ConditionGraph graph, BitSet candidates, IntToLongFunction amounts) {
        this.graph = graph;
        leaves = graph.getLeaves();
        calledKw = new UndoableArray(graph.getPledgeCount());
        counterValues = new UndoableArray(graph.getCounterCount());
        falseLeafCounts = new UndoableArray(graph.getCounterCount());
        falseChildCounts = new UndoableArray(graph.getGateCount());
        arrays = List.of(calledKw, counterValues, falseLeafCounts, falseChildCounts);
        candidates.stream().forEach(index -> addKw(index, amounts.applyAsLong(index)));
        for (int counter = 0; counter < graph.getCounterCount(); counter++) {
            enqueueIfViolated(counter);
        }
    }

    /** Returns the mask of the sums of kW that both pledges feed, or that neither does. */
    static int findCommonCounters(ConditionGraph graph, int first, int second) {
        return (graph.addsToTotal(first) == graph.addsToTotal(second) ? TOTAL_BIT : 0)
                | (graph.getZoneCounter(first) == graph.getZoneCounter(second) ? ZONE_BIT : 0)
                | (graph.getResourceCounter(first) == graph.getResourceCounter(second) ? RESOURCE_BIT : 0);
    }

    void setListener(ReductionListener listener) {
        this.listener = listener;
    }

    /** Removes pledges with false conditions until none is left. */
    void propagate() {
        propagateWhileTotalAtLeast(0);
    }

    /** As {@link #propagate}, but returns false as soon as the total is below {@code minimumKw}; then roll back. */
    boolean propagateWhileTotalAtLeast(long minimumKw) {
        while (getTotalKw() >= minimumKw) {
            Integer counter = worklist.peekFirst();
            if (counter == null) {
                return true;
            }
            if (hasTrueLeafAbove(counter, counterValues.get(counter))) {
                falsifyNextLeaf(counter);
            } else {
                worklist.removeFirst();
            }
        }
        return false;
    }

    /** Lowers a member's called amount by {@code kw}. A reduction to 0 removes it. */
    void reduceKw(int index, long kw) {
        if (calledKw.get(index) > 0) {
            stepCount++;
            calledKw.add(index, -kw);
            addToCounters(index, -kw, listener.onReduction(index));
        }
    }

    /** Treats every total and zone total above {@code kw} as unreachable. */
    void falsifyThresholdsAbove(long kw) {
        for (int counter : graph.getPowerCounters()) {
            while (hasTrueLeafAbove(counter, kw)) {
                falsifyNextLeaf(counter);
            }
        }
    }

    /** Makes the current state, which must be fully propagated, the one that {@link #rollBack} restores. */
    void setSavepoint() {
        arrays.forEach(UndoableArray::setSavepoint);
    }

    void rollBack() {
        arrays.forEach(UndoableArray::rollBack);
        worklist.clear();
    }

    /** As {@link #setSavepoint}, but nested. */
    void pushSavepoint() {
        arrays.forEach(UndoableArray::pushSavepoint);
    }

    void popSavepoint() {
        arrays.forEach(UndoableArray::popSavepoint);
        worklist.clear();
    }

    /** Adds {@code deltaKw} to a pledge's called amount and to every counter that the pledge feeds. */
    void addKw(int index, long deltaKw) {
        calledKw.add(index, deltaKw);
        addToCounters(index, deltaKw, ALL_COUNTERS);
    }

    /** Adds {@code deltaKw} to those counters of a pledge that {@code mask} selects. */
    void addToCounters(int index, long deltaKw, int mask) {
        if ((mask & TOTAL_BIT) != 0 && graph.addsToTotal(index)) {
            addToCounter(TOTAL, deltaKw);
        }
        if ((mask & ZONE_BIT) != 0) {
            addToCounter(graph.getZoneCounter(index), deltaKw);
        }
        if ((mask & PLEDGE_BIT) != 0) {
            addToCounter(graph.getPledgeCounter(index), deltaKw);
        }
        int resourceCounter = graph.getResourceCounter(index);
        if ((mask & RESOURCE_BIT) != 0 && resourceCounter != NO_COUNTER) {
            int wasParticipant = Long.signum(counterValues.get(resourceCounter));
            addToCounter(resourceCounter, deltaKw);
            addToCounter(PARTICIPANTS, Long.signum(counterValues.get(resourceCounter)) - wasParticipant);
        }
    }

    long getCalledKw(int index) {
        return calledKw.get(index);
    }

    long getCounterValue(int counter) {
        return counterValues.get(counter);
    }

    long getTotalKw() {
        return counterValues.get(TOTAL);
    }

    /** Returns the number of changes to leaves, gates and pledges so far, including those that were rolled back. */
    long getStepCount() {
        return stepCount;
    }

    BitSet getMembers() {
        var members = new BitSet(graph.getPledgeCount());
        for (int index = 0; index < graph.getPledgeCount(); index++) {
            if (calledKw.get(index) > 0) {
                members.set(index);
            }
        }
        return members;
    }

    private void addToCounter(int counter, long delta) {
        if (counter != NO_COUNTER && delta != 0) {
            counterValues.add(counter, delta);
            if (delta < 0) {
                enqueueIfViolated(counter);
            }
        }
    }

    private void enqueueIfViolated(int counter) {
        if (hasTrueLeafAbove(counter, counterValues.get(counter))) {
            worklist.addLast(counter);
        }
    }

    private int getNextLeaf(int counter) {
        return leaves.getFirstLeaf(counter) + (int) falseLeafCounts.get(counter);
    }

    private boolean hasTrueLeafAbove(int counter, long value) {
        int leafIndex = getNextLeaf(counter);
        return leafIndex < leaves.getFirstLeaf(counter + 1) && leaves.getThreshold(leafIndex) > value;
    }

    private void falsifyNextLeaf(int counter) {
        int parent = leaves.getParent(getNextLeaf(counter));
        falseLeafCounts.add(counter, 1);
        stepCount++;
        while (parent >= 0) {
            stepCount++;

            if (falseChildCounts.add(parent, 1) != graph.getGateTolerance(parent) + 1L) {
                return;
            }
            parent = graph.getGateParent(parent);
        }
        reduceKw(~parent, calledKw.get(~parent));
    }
}
