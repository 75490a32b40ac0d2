package dev.troth.core.clearing;

import dev.troth.core.clearing.PackingSearch.Group;
import java.util.Arrays;

/**
 * A node of a {@link FitSearch}: an upper bound for each pledge, and a prefix of the order in which every pledge is
 * released or kept. A position is an index into that order. After a method has returned false, pop a savepoint.
 */
final class FitBounds {
    private static final int NO_GROUP = -1;
    private static final long STEPS_PER_REDUCTION = 8;

    private final FitProblem problem;
    private final ConditionGraph graph;
    private final FixedPoint upper;
    private final long[] lowerKw;
    private final int[] positionByPledge;
    private final int[] groupByPledge;
    /** By group, the part of its limit that no kept pledge uses. The last element is that of the cap. */
    private final UndoableArray freeKw;

    private final int capSlot;
    private final boolean isRootConsistent;
    private int keptPrefixLength;
    private boolean hasLostKeptPledge;
    private long stepCount;

    FitBounds(FitProblem problem) {
        this.problem = problem;
        graph = problem.graph();
        stepCount = 2 * graph.getSize();
        lowerKw = problem.minKw().clone();
        positionByPledge = new int[graph.getPledgeCount()];
        Arrays.fill(positionByPledge, Integer.MAX_VALUE);
        // They precede every position, so they always count as kept.
        problem.required().stream().forEach(index -> positionByPledge[index] = -1);
        groupByPledge = new int[graph.getPledgeCount()];
        Arrays.fill(groupByPledge, NO_GROUP);
        capSlot = problem.groups().size();
        freeKw = new UndoableArray(capSlot + 1);
        for (int slot = 0; slot < capSlot; slot++) {
            Group group = problem.groups().get(slot);
            freeKw.add(slot, group.limitKw());
            for (int index : group.pledgeIndexes()) {
                groupByPledge[index] = slot;
            }
        }
        upper = Amounts.createFixedPoint(graph, problem.maxKw());
        freeKw.add(capSlot, problem.capKw() - upper.getTotalKw());
        for (int position = 0; position < problem.order().length; position++) {
            int index = problem.order()[position];
            positionByPledge[index] = position;
            freeKw.add(capSlot, getCountedKw(index, problem.maxKw()[index]));
        }
        for (int index : problem.order()) {
            if (getCountedKw(index, lowerKw[index]) > freeKw.get(capSlot)) {
                upper.reduceKw(index, upper.getCalledKw(index));
            }
        }
        upper.falsifyThresholdsAbove(problem.capKw());
        isRootConsistent = upper.propagateWhileTotalAtLeast(problem.targetKw())
                && freeKw.get(capSlot) >= 0
                && problem.required().stream().allMatch(index -> upper.getCalledKw(index) > 0);
        upper.setListener(index -> {
            hasLostKeptPledge |= positionByPledge[index] < keptPrefixLength;
            return FixedPoint.ALL_COUNTERS;
        });
    }

    /** Returns false if the problem has no fit. No other method may be called then. */
    boolean isRootConsistent() {
        return isRootConsistent;
    }

    long getUpperKw(int index) {
        return upper.getCalledKw(index);
    }

    long getLowerKw(int index) {
        return lowerKw[index];
    }

    long getUpperCounterValue(int counter) {
        return upper.getCounterValue(counter);
    }

    long[] listUpperKw() {
        return Amounts.list(graph, upper);
    }

    /** Returns by how much the upper bounds exceed the target. */
    long getSurplusKw() {
        return upper.getTotalKw() - problem.targetKw();
    }

    /** Returns whether the pledge is a member whose release alone leaves the target. */
    boolean mayRelease(int position) {
        int index = problem.order()[position];
        long kw = upper.getCalledKw(index);
        return kw > 0 && getCountedKw(index, kw) <= getSurplusKw();
    }

    /** Sets an upper bound, which releases the pledge if it is 0. Returns false if that loses the target or a kept pledge. */
    boolean lowerBound(int position, long boundKw) {
        int index = problem.order()[position];
        stepCount += STEPS_PER_REDUCTION;
        upper.reduceKw(index, upper.getCalledKw(index) - boundKw);
        keptPrefixLength = position + 1;
        hasLostKeptPledge = false;
        return upper.propagateWhileTotalAtLeast(problem.targetKw()) && !hasLostKeptPledge;
    }

    /** Counts the pledge, unless it is released. Returns whether the kept pledges can still fit the cap and the groups. */
    boolean keepPledge(int position) {
        int index = problem.order()[position];
        stepCount++;
        int slot = groupByPledge[index];
        return upper.getCalledKw(index) == 0
                || (freeKw.add(capSlot, -getCountedKw(index, lowerKw[index])) >= 0
                        && (slot == NO_GROUP || freeKw.add(slot, -graph.getPledgedKw(index)) >= 0));
    }

    /** Keeps the pledge with exactly its upper bound. Requires that there is no savepoint. */
    void fixPledge(int position) {
        int index = problem.order()[position];
        lowerKw[index] = upper.getCalledKw(index);
        var _ = keepPledge(position);
    }

    void pushSavepoint() {
        upper.pushSavepoint();
        freeKw.pushSavepoint();
    }

    void popSavepoint() {
        upper.popSavepoint();
        freeKw.popSavepoint();
    }

    long getStepCount() {
        return stepCount + upper.getStepCount();
    }

    private long getCountedKw(int index, long kw) {
        return graph.addsToTotal(index) ? kw : 0;
    }
}
