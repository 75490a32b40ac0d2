package dev.troth.core.escrow;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The kW that a firm pledge must leave to one round's shared pledges, of which the home may select any set that fits. */
final class ProtectedClaims {
    /** Includes the empty set's sum, so the result is exact for any 6 pledges. */
    private static final int MAX_SUM_COUNT = 64;

    /** How many sums are extended in one unit of {@link WorkBudget}. */
    private static final int STEPS_PER_WORK = 32;

    private ProtectedClaims() {}

    /**
     * Returns the largest sum of {@code amountsKw} that fits in {@code unreservedKw}. If more than {@link #MAX_SUM_COUNT}
     * distinct sums fit, it returns an upper bound.
     */
    static long computeKw(long[] amountsKw, long unreservedKw, Rules rules) {
        if (!rules.has(Feature.PROTECTED_SUBSETS)) {
            return SharedClaim.sumFittingKw(amountsKw, unreservedKw);
        }
        long totalKw = 0;
        for (long kw : amountsKw) {
            totalKw += kw <= unreservedKw ? kw : 0;
        }
        return totalKw == 0 || totalKw <= unreservedKw ? totalKw : searchLargestSum(amountsKw, unreservedKw);
    }

    /** Returns the work of {@link #computeKw} beyond that of visiting {@code pledgeCount} pledges. */
    static long estimateSearchWork(int pledgeCount, Rules rules) {
        if (!rules.has(Feature.PROTECTED_SUBSETS)) {
            return 0;
        }
        // Each iteration adds a sum, or exhausts an amount, which is one of the sums.
        long iterationCount = Math.min(pledgeCount, 2 * MAX_SUM_COUNT);
        long sumCount = Math.min(MAX_SUM_COUNT, 1L << Math.min(pledgeCount, Integer.SIZE));
        return (pledgeCount + iterationCount * sumCount) / STEPS_PER_WORK;
    }

    private static long searchLargestSum(long[] amountsKw, long limitKw) {
        Set<Long> sumsKw = new HashSet<>(Set.of(0L));
        // An amount that has added no sum adds none later either.
        Set<Long> exhaustedKw = new HashSet<>();
        for (long kw : amountsKw) {
            if (kw > limitKw || exhaustedKw.contains(kw)) {
                continue;
            }
            boolean hasAddedSum = false;
            for (long sumKw : List.copyOf(sumsKw)) {
                hasAddedSum |= sumKw + kw <= limitKw && sumsKw.add(sumKw + kw);
            }
            if (sumsKw.size() > MAX_SUM_COUNT) {
                return limitKw;
            }
            if (!hasAddedSum) {
                exhaustedKw.add(kw);
            }
        }
        return Collections.max(sumsKw);
    }
}
