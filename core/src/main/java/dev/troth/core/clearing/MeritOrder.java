package dev.troth.core.clearing;

import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.Comparator;

/**
 * The cap rule of rules version 1. Its results are logged and replayed, so any change to the order of trials or to the
 * counting of steps needs a new rules version.
 *
 * <p>An optimal selection is NP-hard. This rule starts from the full set, which is feasible, and lowers or removes
 * pledges from the most expensive down until the total fits the cap. It keeps a change only if the confirmed pledges
 * still meet the target after every dependent pledge has been removed. Every intermediate state is therefore a valid
 * result, and the search can stop at its step limit. The result exceeds the cap if no trial gets below it.
 */
final class MeritOrder {
    private static final long BASE_STEP_LIMIT = 200_000;
    private static final long STEP_LIMIT_PER_NODE = 16;

    private final ConditionGraph graph;
    private final RoundTerms terms;
    private final FixedPoint called;
    /** The greatest fixed point of the confirmed members of {@link #called}, at the same amounts. */
    private final FixedPoint carrying;

    private MeritOrder(ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed) {
        this.graph = graph;
        this.terms = terms;
        var confirmedMembers = (BitSet) finalSet.clone();
        confirmedMembers.and(confirmed);
        called = new FixedPoint(graph, finalSet, graph::getPledgedKw);
        carrying = new FixedPoint(graph, confirmedMembers, graph::getPledgedKw);
        called.propagate();
        carrying.propagate();
        carrying.setSavepoint();
    }

    static Selection select(ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed) {
        int[] mostExpensiveFirst = finalSet.stream()
                .filter(graph::addsToTotal)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(
                                index -> graph.getPledge(index).terms().getPricePerMwh())
                        .thenComparing(Comparator.naturalOrder())
                        .reversed())
                .mapToInt(Integer::intValue)
                .toArray();
        Selection first = new MeritOrder(graph, terms, finalSet, confirmed).trim(mostExpensiveFirst);
        if (first.getTotalKw() <= terms.getCapKw() || !graph.hasConditions()) {
            return first;
        }
        // The first pass can strand itself on cheap pledges that need a total above the cap. Retry without them.
        var retry = new MeritOrder(graph, terms, finalSet, confirmed);
        if (!retry.tryRemovingThresholdsAboveCap()) {
            return first;
        }
        Selection second = retry.trim(mostExpensiveFirst);
        return second.getTotalKw() < first.getTotalKw() ? second : first;
    }

    private Selection trim(int[] mostExpensiveFirst) {
        long stepLimit = BASE_STEP_LIMIT + STEP_LIMIT_PER_NODE * graph.getSize();
        for (int index : mostExpensiveFirst) {
            long excessKw = called.getTotalKw() - terms.getCapKw();
            if (excessKw <= 0 || carrying.getStepCount() >= stepLimit) {
                break;
            }
            long kw = called.getCalledKw(index);
            if (kw == 0) {
                continue;
            }
            PledgeTerms pledge = graph.getPledge(index).terms();
            long divisibleKw = pledge.getMinKw() == 0 ? 0 : kw - pledge.getMinKw();
            long reductionKw = excessKw > divisibleKw && canReduce(index, kw)
                    ? kw
                    : findLargestReduction(index, Math.min(excessKw, divisibleKw), stepLimit);
            if (reductionKw > 0) {
                carrying.reduceKw(index, reductionKw);
                called.reduceKw(index, reductionKw);
                commitChange();
            }
        }
        return new Selection(graph, called.getMembers(), called::getCalledKw, called.getTotalKw());
    }

    /** A larger reduction never leaves a larger fixed point, so feasibility is monotone and bisection applies. */
    private long findLargestReduction(int index, long maxKw, long stepLimit) {
        long upperKw =
                carrying.getCalledKw(index) == 0 ? maxKw : Math.min(maxKw, carrying.getTotalKw() - terms.getTargetKw());
        if (upperKw <= 0 || canReduce(index, upperKw)) {
            return Math.max(upperKw, 0);
        }
        long feasibleKw = 0;
        while (upperKw - feasibleKw > 1 && carrying.getStepCount() < stepLimit) {
            long middleKw = (feasibleKw + upperKw) / 2;
            if (canReduce(index, middleKw)) {
                feasibleKw = middleKw;
            } else {
                upperKw = middleKw;
            }
        }
        return feasibleKw;
    }

    private boolean canReduce(int index, long kw) {
        carrying.reduceKw(index, kw);
        boolean meetsTarget = carrying.propagateWhileTotalAtLeast(terms.getTargetKw());
        carrying.rollBack();
        return meetsTarget;
    }

    private boolean tryRemovingThresholdsAboveCap() {
        carrying.falsifyThresholdsAbove(terms.getCapKw());
        called.falsifyThresholdsAbove(terms.getCapKw());
        commitChange();
        return carrying.getTotalKw() >= terms.getTargetKw();
    }

    private void commitChange() {
        called.propagate();
        carrying.propagate();
        carrying.setSavepoint();
    }
}
