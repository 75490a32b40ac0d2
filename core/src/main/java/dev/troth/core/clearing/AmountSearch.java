package dev.troth.core.clearing;

import static dev.troth.core.clearing.ConditionGraph.NO_COUNTER;
import static dev.troth.core.clearing.ConditionGraph.TOTAL;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds amounts for a node of a {@link FitSearch} in which every pledge is kept or released. It branches on the leaves of
 * conditions that must become true, so its cost does not depend on the magnitude of the amounts.
 *
 * <p>The sums that leaves read are nested: a pledge, its resource, its zone, the total. Raising the inner ones first
 * therefore gives the smallest total that makes a set of leaves true.
 */
final class AmountSearch {
    private static final int MAX_DEPTH = 64;

    private record Leaf(int counter, long threshold) {}

    private final FitProblem problem;
    private final ConditionGraph graph;
    private final FitBounds bounds;
    private final long stepLimit;
    private final long[] lowestKw;
    /** The pledges that must hold if they are kept. */
    private final BitSet ordered = new BitSet();
    /** The members whose bounds differ, the cheapest first. */
    private final List<Integer> divisible = new ArrayList<>();
    /** By counter, the value that it must reach. */
    private final long[] requiredValues;

    private long stepCount;
    private boolean isLimited;

    AmountSearch(FitProblem problem, FitBounds bounds, long stepLimit) {
        this.problem = problem;
        this.bounds = bounds;
        this.stepLimit = stepLimit;
        graph = problem.graph();
        lowestKw = bounds.listUpperKw();
        ordered.or(problem.required());
        for (int position = problem.order().length - 1; position >= 0; position--) {
            int index = problem.order()[position];
            ordered.set(index);
            if (lowestKw[index] > bounds.getLowerKw(index)) {
                lowestKw[index] = bounds.getLowerKw(index);
                divisible.add(index);
            }
        }
        requiredValues = new long[graph.getCounterCount()];
        requiredValues[TOTAL] = problem.targetKw();
    }

    long @Nullable [] findFit() {
        return findFit(0);
    }

    long getStepCount() {
        return stepCount;
    }

    /** Returns whether a fit may exist although {@link #findFit} returned null. */
    boolean isLimited() {
        return isLimited;
    }

    private long @Nullable [] findFit(int depth) {
        stepCount += 4 * graph.getSize();
        FixedPoint raised = Amounts.createFixedPoint(graph, lowestKw);
        raiseCounters(raised, graph::getPledgeCounter);
        boolean isNested = raiseCounters(raised, graph::getResourceCounter) <= 1 || areResourcesWithinZones();
        raiseCounters(raised, graph::getZoneCounter);
        raiseCounters(raised, _ -> TOTAL);
        if (raised.getTotalKw() > problem.capKw()) {
            isLimited |= !isNested;
            return null;
        }
        long[] amountsKw = Amounts.list(graph, raised);
        long[] fitKw = problem.verifyFit(amountsKw);
        if (fitKw != null) {
            return fitKw;
        }
        for (Leaf leaf : listRepairingLeaves(raised)) {
            if (depth == MAX_DEPTH || stepCount >= stepLimit) {
                isLimited = true;
                return null;
            }
            long previousValue = requiredValues[leaf.counter()];
            requiredValues[leaf.counter()] = leaf.threshold();
            fitKw = findFit(depth + 1);
            requiredValues[leaf.counter()] = previousValue;
            if (fitKw != null) {
                return fitKw;
            }
        }
        return null;
    }

    /** Returns the number of members that feed a counter with a required value. */
    private int raiseCounters(FixedPoint raised, IntUnaryOperator counterByPledge) {
        int memberCount = 0;
        for (int index : divisible) {
            int counter = counterByPledge.applyAsInt(index);
            if (counter != NO_COUNTER && requiredValues[counter] > 0) {
                memberCount++;
                long missingKw = requiredValues[counter] - raised.getCounterValue(counter);
                raised.addKw(index, Math.clamp(missingKw, 0, bounds.getUpperKw(index) - raised.getCalledKw(index)));
            }
        }
        return memberCount;
    }

    /** The pledges of a resource are in two zones if its zone changed between them. */
    private boolean areResourcesWithinZones() {
        Integer[] zoneByResource = new Integer[graph.getCounterCount()];
        for (int index : divisible) {
            int counter = graph.getResourceCounter(index);
            if (counter != NO_COUNTER) {
                if (zoneByResource[counter] != null && zoneByResource[counter] != graph.getZoneCounter(index)) {
                    return false;
                }
                zoneByResource[counter] = graph.getZoneCounter(index);
            }
        }
        return true;
    }

    /** Returns false leaves of which every fit makes one true: those of the pledges that fail up to the first kept one. */
    private List<Leaf> listRepairingLeaves(FixedPoint raised) {
        var failing = new BitSet();
        boolean[] hasKeptFailed = {false};
        raised.setListener(index -> {
            if (!hasKeptFailed[0]) {
                failing.set(index);
                hasKeptFailed[0] = ordered.get(index);
            }
            return FixedPoint.ALL_COUNTERS;
        });
        raised.pushSavepoint();
        raised.propagate();
        raised.popSavepoint();
        List<Leaf> repairing = new ArrayList<>();
        Leaves leaves = graph.getLeaves();
        for (int counter = 0; counter < graph.getCounterCount() && hasKeptFailed[0]; counter++) {
            for (int leaf = leaves.getFirstLeaf(counter); leaf < leaves.getFirstLeaf(counter + 1); leaf++) {
                long threshold = leaves.getThreshold(leaf);
                if (threshold > raised.getCounterValue(counter)
                        && threshold <= bounds.getUpperCounterValue(counter)
                        && failing.get(findPledge(leaf))) {
                    repairing.add(new Leaf(counter, threshold));
                }
            }
        }
        return repairing.stream().distinct().toList();
    }

    private int findPledge(int leaf) {
        int parent = graph.getLeaves().getParent(leaf);
        while (parent >= 0) {
            parent = graph.getGateParent(parent);
        }
        return ~parent;
    }
}
