package dev.troth.core.clearing;

import dev.troth.core.clearing.PackingSearch.Group;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The constraints on a <em>fit</em>: amounts by pledge index at which every condition is true, whose total is between
 * {@code targetKw} and {@code capKw}, and whose groups are within their limits. No user changes an array.
 *
 * @param minKw by pledge, its smallest amount other than 0
 * @param maxKw by pledge, its largest amount; 0 if it is not a candidate
 * @param order the candidates that a search may release or lower, the most expensive first. Any other candidate has
 *     {@code maxKw} while its condition is true, and must always hold if it adds to the total
 * @param required candidates outside {@code order} whose conditions can be false at smaller amounts, and must be true
 * @param groups disjoint subsets of {@code order}; a member uses its pledged kW of the limit, whatever its amount
 * @param isAccepted a last test of a fit, whose cost is linear in the size of {@code graph}
 */
@SuppressWarnings("ArrayRecordComponent") // No code compares problems.
record FitProblem(
        ConditionGraph graph,
        long[] minKw,
        long[] maxKw,
        int[] order,
        BitSet required,
        long targetKw,
        long capKw,
        List<Group> groups,
        Predicate<long[]> isAccepted) {

    FitProblem(
            ConditionGraph graph,
            long[] minKw,
            long[] maxKw,
            int[] order,
            long targetKw,
            long capKw,
            List<Group> groups,
            Predicate<long[]> isAccepted) {
        this(graph, minKw, maxKw, order, new BitSet(0), targetKw, capKw, groups, isAccepted);
    }

    FitProblem withRange(long newTargetKw, long newCapKw) {
        return new FitProblem(graph, minKw, maxKw, order, required, newTargetKw, newCapKw, groups, isAccepted);
    }

    /** Returns the amounts that hold if {@code amountsKw} is a fit, or else null. */
    long @Nullable [] verifyFit(long[] amountsKw) {
        FixedPoint holding = Amounts.solve(graph, amountsKw);
        for (int index : order) {
            if (holding.getCalledKw(index) != amountsKw[index]) {
                return null;
            }
        }
        if (required.stream().anyMatch(index -> holding.getCalledKw(index) == 0)) {
            return null;
        }
        for (Group group : groups) {
            long usedKw = group.pledgeIndexes().stream()
                    .filter(index -> amountsKw[index] > 0)
                    .mapToLong(graph::getPledgedKw)
                    .sum();
            if (usedKw > group.limitKw()) {
                return null;
            }
        }
        long[] holdingKw = Amounts.list(graph, holding);
        return holding.getTotalKw() >= targetKw && holding.getTotalKw() <= capKw && isAccepted.test(holdingKw)
                ? holdingKw
                : null;
    }

    /** Returns a negative number if {@code firstKw} has less of the most expensive pledge in which the two differ. */
    int compareCost(long[] firstKw, long[] secondKw) {
        for (int index : order) {
            if (firstKw[index] != secondKw[index]) {
                return Long.compare(firstKw[index], secondKw[index]);
            }
        }
        return 0;
    }
}
