package dev.troth.core.clearing;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A stage of {@link FitSearch} for problems that are too large to enumerate. It releases the most expensive pledges
 * until a margin above the target remains. Among the rest it finds pledges that no condition needs, and a
 * {@link TotalTable} chooses which of those to release. It proves nothing if it finds no fit.
 */
final class MarginSearch {
    private static final int MAX_OPTIONAL_COUNT = 128;
    private static final int MAX_ATTEMPT_COUNT = 64;

    private final FitProblem problem;
    private final ConditionGraph graph;
    private final long stepLimit;
    private long stepCount;

    /** Requires a problem whose root is consistent. */
    MarginSearch(FitProblem problem, long stepLimit) {
        this.problem = problem;
        this.stepLimit = stepLimit;
        graph = problem.graph();
    }

    long @Nullable [] findFit() {
        long totalKw = Amounts.sumCountedKw(graph, problem.maxKw());
        long marginKw = Math.max(1, totalKw / Math.max(1, problem.order().length));
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && stepCount < stepLimit; attempt++) {
            long[] fitKw = findFit(marginKw);
            if (fitKw != null || marginKw > totalKw - problem.targetKw()) {
                return fitKw;
            }
            marginKw += 1 + marginKw / 4;
        }
        return null;
    }

    long getStepCount() {
        return stepCount;
    }

    private long @Nullable [] findFit(long marginKw) {
        long[] upperKw = releaseToMargin(marginKw);
        int[] optional = FitSearch.listCountedCheapestFirst(problem, selectOptional(upperKw));
        long fixedKw = Amounts.sumCountedKw(graph, upperKw)
                - Arrays.stream(optional).mapToLong(index -> upperKw[index]).sum();
        var table = new TotalTable(
                optional,
                problem.minKw(),
                upperKw,
                problem.targetKw() - fixedKw,
                problem.capKw() - fixedKw,
                stepLimit - stepCount);
        long[] amountsKw = table.findCheapest(upperKw);
        stepCount += table.getStepCount() + 4 * graph.getSize();
        return amountsKw == null ? null : problem.verifyFit(amountsKw);
    }

    private long[] releaseToMargin(long marginKw) {
        var bounds = new FitBounds(problem);
        for (int position = 0;
                position < problem.order().length && stepCount + bounds.getStepCount() < stepLimit;
                position++) {
            if (bounds.mayRelease(position)) {
                bounds.pushSavepoint();
                if (!bounds.lowerBound(position, 0) || bounds.getSurplusKw() < marginKw) {
                    bounds.popSavepoint();
                }
            }
        }
        stepCount += bounds.getStepCount();
        return bounds.listUpperKw();
    }

    /** Returns expensive members without which every member's condition stays true, given that the total stays. */
    private BitSet selectOptional(long[] upperKw) {
        FixedPoint support = Amounts.solve(graph, upperKw);
        boolean[] hasFailed = {false};
        support.setListener(_ -> {
            hasFailed[0] = true;
            return 0;
        });
        var optional = new BitSet();
        int optionalCount = 0;
        for (int index : problem.order()) {
            if (optionalCount == MAX_OPTIONAL_COUNT || stepCount + support.getStepCount() >= stepLimit) {
                break;
            }
            if (upperKw[index] > 0) {
                support.pushSavepoint();
                hasFailed[0] = false;
                support.addToCounters(index, -upperKw[index], FixedPoint.ALL_COUNTERS & ~FixedPoint.TOTAL_BIT);
                support.propagate();
                if (hasFailed[0]) {
                    support.popSavepoint();
                } else {
                    optional.set(index);
                    optionalCount++;
                }
            }
        }
        stepCount += support.getStepCount();
        return optional;
    }
}
