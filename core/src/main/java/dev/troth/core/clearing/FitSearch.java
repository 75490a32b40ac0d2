package dev.troth.core.clearing;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest fit of a {@link FitProblem}: of two fits, that with less of the most expensive pledge in which they
 * differ. Its results are logged and replayed, so a change to a stage or to the counting of steps needs a new rules
 * version.
 *
 * <p>The first two stages solve a relaxation: a pass that ignores the cap, and a table that ignores conditions. If the
 * cheapest solution of a relaxation is a fit, it is the cheapest fit. Otherwise branch and bound, or else
 * {@link MarginSearch}, finds some fit, and one search for each of its pledges lowers it.
 */
final class FitSearch {
    private static final long BASE_STEP_LIMIT = 4 << 20;
    private static final long STEP_LIMIT_PER_NODE = 32;
    private static final int MAX_ENUMERATED_COUNT = 14;
    private static final long NO_FIT = -1;

    /**
     * The result of a search.
     *
     * @param amountsKw by pledge index; null if no fit was found
     * @param unproven the pledges of which a fit may have less, although it equals this one in all dearer pledges
     * @param isLimited whether a fit may exist although {@code amountsKw} is null
     */
    @SuppressWarnings("ArrayRecordComponent") // No code compares results or changes an array.
    record Result(long @Nullable [] amountsKw, BitSet unproven, boolean isLimited) {
        static Result createEmpty(boolean isLimited) {
            return new Result(null, new BitSet(0), isLimited);
        }
    }

    /** Returns a problem that has the cheapest fit of the searched one within a range of totals, and no other fits. */
    interface RangeRestriction {
        FitProblem restrictRange(long lowestKw, long highestKw);
    }

    private final FitProblem problem;
    private final RangeRestriction restriction;
    private final int[] order;
    /** The limit of each stage. */
    private final long stageStepLimit;

    private long stepCount;

    FitSearch(FitProblem problem) {
        this(problem, problem::withRange, getStageStepLimit(problem.graph()));
    }

    FitSearch(FitProblem problem, RangeRestriction restriction, long stageStepLimit) {
        this.problem = problem;
        this.restriction = restriction;
        this.stageStepLimit = stageStepLimit;
        order = problem.order();
    }

    static long getStageStepLimit(ConditionGraph graph) {
        return BASE_STEP_LIMIT + STEP_LIMIT_PER_NODE * graph.getSize();
    }

    long getStepCount() {
        return stepCount;
    }

    /** Returns a fit. Pass it to {@link #minimizeFit} for the cheapest. */
    Result findFit() {
        var relaxed = new Descent(null);
        if (!relaxed.bounds.isRootConsistent()) {
            stepCount += relaxed.getStepCount();
            return Result.createEmpty(false);
        }
        long[] amountsKw = verifyFit(relaxed.minimizeBounds());
        stepCount += relaxed.getStepCount();
        if (amountsKw != null) {
            return new Result(amountsKw, relaxed.unproven, false);
        }
        // A few large pledges have fewer subsets than a row of the table has words.
        boolean hasFewSubsets =
                order.length <= MAX_ENUMERATED_COUNT && 1L << order.length < problem.capKw() / Long.SIZE;
        Result tabulated = hasFewSubsets ? null : searchTables();
        if (tabulated != null) {
            return tabulated;
        }
        var descent = new Descent(null);
        amountsKw = descent.searchFrom(0, stageStepLimit);
        stepCount += descent.getStepCount();
        if (amountsKw == null && descent.isSearchLimited) {
            var margin = new MarginSearch(problem, stageStepLimit);
            amountsKw = margin.findFit();
            stepCount += margin.getStepCount();
        }
        return amountsKw == null ? Result.createEmpty(descent.isSearchLimited) : createUnproven(amountsKw);
    }

    /** Returns the result for a fit about which nothing else is known. */
    static Result createUnproven(long[] amountsKw) {
        return new Result(amountsKw, Amounts.selectMembers(amountsKw), false);
    }

    /** Returns the cheapest fit, or one that is no dearer than {@code fit} if the steps run out. */
    Result minimizeFit(Result fit) {
        if (fit.unproven().isEmpty()) {
            return fit;
        }
        var descent = new Descent(fit.amountsKw());
        long[] amountsKw = descent.minimizeBounds();
        stepCount += descent.getStepCount();
        return new Result(amountsKw, descent.unproven, false);
    }

    private long @Nullable [] verifyFit(long[] amountsKw) {
        stepCount += 2 * problem.graph().getSize();
        return problem.verifyFit(amountsKw);
    }

    /**
     * Splits the range of totals at the thresholds in it, so that a condition on the total has one value in each part.
     * Returns null if other constraints or the limits leave the result open.
     */
    private @Nullable Result searchTables() {
        long stepLimit = stepCount + stageStepLimit;
        long[] cheapestKw = null;
        NavigableSet<Long> lowestTotalsKw = listRangeStarts();
        for (long lowestKw : lowestTotalsKw) {
            Long nextKw = lowestTotalsKw.higher(lowestKw);
            FitProblem part = restriction.restrictRange(lowestKw, nextKw == null ? problem.capKw() : nextKw - 1);
            long highestKw = part.capKw();
            var bounds = new FitBounds(part);
            stepCount += bounds.getStepCount();
            if (stepCount >= stepLimit) {
                return null;
            }
            if (!bounds.isRootConsistent()) {
                continue;
            }
            long[] upperKw = bounds.listUpperKw();
            int[] cheapestFirst = listCountedCheapestFirst(part, Amounts.selectMembers(upperKw));
            long fixedKw = Amounts.sumCountedKw(problem.graph(), upperKw)
                    - Arrays.stream(cheapestFirst)
                            .mapToLong(index -> upperKw[index])
                            .sum();
            var table = new TotalTable(
                    cheapestFirst,
                    problem.minKw(),
                    upperKw,
                    lowestKw - fixedKw,
                    highestKw - fixedKw,
                    stepLimit - stepCount);
            long[] relaxedKw = table.findCheapest(upperKw);
            stepCount += table.getStepCount();
            if (table.isLimited()) {
                return null;
            }
            if (relaxedKw != null && (cheapestKw == null || problem.compareCost(relaxedKw, cheapestKw) < 0)) {
                cheapestKw = relaxedKw;
            }
        }
        if (cheapestKw == null) {
            return Result.createEmpty(false);
        }
        long[] amountsKw = verifyFit(cheapestKw);
        return amountsKw == null ? null : new Result(amountsKw, new BitSet(0), false);
    }

    /** Returns those of {@code members} that are in the problem's order and add to the total. */
    static int[] listCountedCheapestFirst(FitProblem problem, BitSet members) {
        int[] order = problem.order();
        return IntStream.range(0, order.length)
                .map(position -> order[order.length - 1 - position])
                .filter(index -> members.get(index) && problem.graph().addsToTotal(index))
                .toArray();
    }

    private NavigableSet<Long> listRangeStarts() {
        var startsKw = new TreeSet<Long>();
        startsKw.add(problem.targetKw());
        Leaves leaves = problem.graph().getLeaves();
        int endLeaf = leaves.getFirstLeaf(ConditionGraph.TOTAL + 1);
        for (int leaf = leaves.getFirstLeaf(ConditionGraph.TOTAL); leaf < endLeaf; leaf++) {
            if (leaves.getThreshold(leaf) > problem.targetKw() && leaves.getThreshold(leaf) <= problem.capKw()) {
                startsKw.add(leaves.getThreshold(leaf));
            }
        }
        return startsKw;
    }

    /** Lowers the bounds of the problem in its order. */
    private final class Descent {
        final FitBounds bounds = new FitBounds(problem);
        final BitSet unproven = new BitSet();
        /** Set by {@link #searchFrom}. */
        boolean isSearchLimited;

        /** A fit within the bounds, or null in the relaxation, which accepts all bounds that leave the target. */
        private long @Nullable [] witnessKw;

        private long amountStepCount;

        Descent(long @Nullable [] witnessKw) {
            this.witnessKw = witnessKw;
        }

        long getStepCount() {
            return bounds.getStepCount() + amountStepCount;
        }

        /** Gives each pledge in turn the smallest bound that leaves a fit, and returns the bounds. */
        long[] minimizeBounds() {
            for (int position = 0; position < order.length; position++) {
                long kw = bounds.getUpperKw(order[position]);
                long boundKw = kw == 0 ? 0 : findSmallestBound(position, kw);
                if (boundKw < kw) {
                    var _ = bounds.lowerBound(position, boundKw);
                }
                bounds.fixPledge(position);
            }
            return bounds.listUpperKw();
        }

        /** A smaller bound never leaves more fits, so bisection applies. */
        private long findSmallestBound(int position, long kw) {
            int index = order[position];
            long feasibleKw = witnessKw == null ? kw : witnessKw[index];
            if (feasibleKw == 0 || (bounds.mayRelease(position) && testBound(position, 0) != NO_FIT)) {
                return 0;
            }
            long lowKw = Math.max(bounds.getLowerKw(index), kw - bounds.getSurplusKw());
            for (long trialKw = lowKw; lowKw < feasibleKw; trialKw = (lowKw + feasibleKw) / 2) {
                long foundKw = testBound(position, trialKw);
                if (foundKw == NO_FIT) {
                    lowKw = trialKw + 1;
                } else {
                    feasibleKw = foundKw;
                }
            }
            return feasibleKw;
        }

        /** Returns the pledge's amount in a fit within {@code boundKw}, or {@link #NO_FIT}. */
        private long testBound(int position, long boundKw) {
            int index = order[position];
            if (getStepCount() >= stageStepLimit) {
                unproven.set(index);
                return NO_FIT;
            }
            bounds.pushSavepoint();
            long foundKw = bounds.lowerBound(position, boundKw) ? boundKw : NO_FIT;
            if (foundKw != NO_FIT && witnessKw != null) {
                // Half of the remaining steps, so that one hard pledge does not leave all cheaper ones unproven.
                long stepLimit = (getStepCount() + stageStepLimit) / 2;
                isSearchLimited = false;
                long[] fitKw = bounds.keepPledge(position) ? searchFrom(position + 1, stepLimit) : null;
                if (fitKw != null) {
                    witnessKw = fitKw;
                } else if (isSearchLimited) {
                    unproven.set(index);
                }
                foundKw = fitKw == null ? NO_FIT : fitKw[index];
            }
            bounds.popSavepoint();
            return foundKw;
        }

        /** Searches depth first, and releases a pledge before it keeps it. Leaves the bounds unchanged. */
        long @Nullable [] searchFrom(int firstPosition, long stepLimit) {
            ArrayDeque<Integer> releasedPositions = new ArrayDeque<>();
            bounds.pushSavepoint();
            long[] fitKw = null;
            int position = firstPosition;
            boolean isConsistent = true;
            while (fitKw == null && (isConsistent || !releasedPositions.isEmpty())) {
                if (getStepCount() >= stepLimit) {
                    isSearchLimited = true;
                    break;
                }
                if (!isConsistent) {
                    position = releasedPositions.pop();
                    bounds.popSavepoint();
                    isConsistent = bounds.keepPledge(position++);
                } else if (position == order.length) {
                    fitKw = findAmounts(stepLimit - getStepCount());
                    isConsistent = false;
                } else if (bounds.mayRelease(position)) {
                    bounds.pushSavepoint();
                    releasedPositions.push(position);
                    isConsistent = bounds.lowerBound(position++, 0);
                } else {
                    isConsistent = bounds.keepPledge(position++);
                }
            }
            for (int depth = 0; depth <= releasedPositions.size(); depth++) {
                bounds.popSavepoint();
            }
            return fitKw;
        }

        private long @Nullable [] findAmounts(long stepLimit) {
            var search = new AmountSearch(problem, bounds, stepLimit);
            long[] fitKw = search.findFit();
            amountStepCount += search.getStepCount();
            isSearchLimited |= search.isLimited();
            return fitKw;
        }
    }
}
