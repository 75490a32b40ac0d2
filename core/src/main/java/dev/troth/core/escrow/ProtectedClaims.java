package dev.troth.core.escrow;

import dev.troth.core.clearing.LargestSum;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import java.math.BigInteger;
import java.util.Arrays;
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

    /** Of the number of pledges times the length of a bit set of their sums. It covers 160 pledges on 100 MW. */
    private static final long MAX_TABLE_BITS = 1 << 24;

    private static final long TABLE_BITS_PER_WORK = 1 << 14;

    private ProtectedClaims() {}

    /**
     * Returns the largest sum of {@code amountsKw} that fits in {@code unreservedKw}. If more than {@link #MAX_SUM_COUNT}
     * distinct sums fit, and a table of them would exceed {@link #MAX_TABLE_BITS}, it returns an upper bound.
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
    static long estimateSearchWork(int pledgeCount, long unreservedKw, Rules rules) {
        if (!rules.has(Feature.PROTECTED_SUBSETS)) {
            return 0;
        }
        // Each iteration adds a sum, or exhausts an amount, which is one of the sums.
        long iterationCount = Math.min(pledgeCount, 2 * MAX_SUM_COUNT);
        long sumCount = Math.min(MAX_SUM_COUNT, 1L << Math.min(pledgeCount, Integer.SIZE));
        long tableBits = 1L << Math.min(pledgeCount, Integer.SIZE) > MAX_SUM_COUNT
                ? Math.min(MAX_TABLE_BITS, pledgeCount * Math.clamp(unreservedKw, 0, MAX_TABLE_BITS))
                : 0;
        return (pledgeCount + iterationCount * sumCount) / STEPS_PER_WORK + tableBits / TABLE_BITS_PER_WORK;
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
                return tabulateLargestSum(amountsKw, limitKw);
            }
            if (!hasAddedSum) {
                exhaustedKw.add(kw);
            }
        }
        return Collections.max(sumsKw);
    }

    private static long tabulateLargestSum(long[] amountsKw, long limitKw) {
        long[] fittingKw = Arrays.stream(amountsKw).filter(kw -> kw <= limitKw).toArray();
        long unitKw = Arrays.stream(fittingKw).reduce(0, LargestSum::computeGcd);
        long limitUnits = limitKw / unitKw;
        if (limitUnits > MAX_TABLE_BITS / fittingKw.length) {
            return limitUnits * unitKw;
        }
        // Bit n is set if some set leaves n units unused, so a shift to the right drops the sets that do not fit.
        BigInteger remainders = BigInteger.ZERO.setBit((int) limitUnits);
        for (long kw : fittingKw) {
            remainders = remainders.or(remainders.shiftRight((int) (kw / unitKw)));
        }
        return (limitUnits - remainders.getLowestSetBit()) * unitKw;
    }
}
