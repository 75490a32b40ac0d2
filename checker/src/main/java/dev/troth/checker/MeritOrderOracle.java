package dev.troth.checker;

import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Computes the first pass of the cap rule as docs/conditions.md states it, by solving the whole round again for every
 * trial. That pass follows the merit order, and it is the result whenever it fits the cap.
 */
final class MeritOrderOracle {
    /** The trials take quadratic time, and in a larger round the rule may reach its step limit. */
    static final int MAX_PLEDGE_COUNT = 200;

    private final RoundTerms terms;
    private final List<Offer> offers;
    private final ConditionOracle conditions;
    private final BitSet confirmed;
    private final long[] calledKw;

    /** {@code holding} is the largest set whose conditions hold at the offered amounts. */
    MeritOrderOracle(
            RoundTerms terms, List<Offer> offers, ConditionOracle conditions, BitSet holding, BitSet confirmed) {
        this.terms = terms;
        this.offers = offers;
        this.conditions = conditions;
        this.confirmed = confirmed;
        this.calledKw = new long[offers.size()];
        holding.stream().forEach(index -> calledKw[index] = getTerms(index).getKw());
        holding.stream()
                .filter(conditions::addsToTotal)
                .boxed()
                .sorted(Comparator.comparingLong(
                                (Integer index) -> getTerms(index).getPricePerMwh())
                        .thenComparing(Comparator.naturalOrder())
                        .reversed())
                .forEach(this::reducePledge);
    }

    long getCalledKw(int index) {
        return calledKw[index];
    }

    long getTotalKw() {
        return conditions.getTotalKw(selectCalled(), this::getCalledKw);
    }

    private void reducePledge(int index) {
        long excessKw = getTotalKw() - terms.getCapKw();
        if (excessKw <= 0 || calledKw[index] == 0) {
            return;
        }
        long divisibleKw = calledKw[index] - Terms.getMinKw(getTerms(index));
        if (excessKw > divisibleKw && meetsTargetWithout(index, calledKw[index])) {
            calledKw[index] = 0;
        } else {
            calledKw[index] -= findLargestReduction(index, Math.min(excessKw, divisibleKw));
        }
        BitSet remaining = conditions.solve(selectCalled(), this::getCalledKw);
        for (int other = 0; other < calledKw.length; other++) {
            calledKw[other] = remaining.get(other) ? calledKw[other] : 0;
        }
    }

    private long findLargestReduction(int index, long maxKw) {
        long reductionKw = 0;
        for (long stepKw = Long.highestOneBit(maxKw); stepKw > 0; stepKw /= 2) {
            if (reductionKw + stepKw <= maxKw && meetsTargetWithout(index, reductionKw + stepKw)) {
                reductionKw += stepKw;
            }
        }
        return reductionKw;
    }

    private boolean meetsTargetWithout(int index, long reductionKw) {
        calledKw[index] -= reductionKw;
        BitSet candidates = selectCalled();
        candidates.and(confirmed);
        long totalKw = conditions.getTotalKw(conditions.solve(candidates, this::getCalledKw), this::getCalledKw);
        calledKw[index] += reductionKw;
        return totalKw >= terms.getTargetKw();
    }

    private BitSet selectCalled() {
        BitSet called = new BitSet();
        for (int index = 0; index < calledKw.length; index++) {
            called.set(index, calledKw[index] > 0);
        }
        return called;
    }

    private PledgeTerms getTerms(int index) {
        return offers.get(index).getTerms();
    }
}
