package dev.troth.core.clearing;

import static dev.troth.core.clearing.LargestSum.computeGcd;

import dev.troth.proto.RoundTerms;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stage of the cap rule: dynamic programming over the totals that the cheapest confirmed pledges can reach. The
 * table ignores conditions, so a pledge whose condition is false in its result is excluded, and the table is built again.
 * Like {@link MeritOrder}, it is part of the rules.
 */
final class SubsetSums {
    /** Of all tables, in words of 64 bits. It also bounds their memory. */
    private static final long WORK_LIMIT = 3_000_000;

    private static final long WORK_PER_NODE_AND_TABLE = 64;
    private static final long MAX_CAP_UNITS = 1 << 24;

    private final ConditionGraph graph;
    private final RoundTerms terms;
    /** Every amount in the table is a multiple of it. */
    private final long unitKw;

    private long remainingWork = WORK_LIMIT;

    private SubsetSums(ConditionGraph graph, RoundTerms terms, int[] candidates) {
        this.graph = graph;
        this.terms = terms;
        long divisor = 0;
        for (int index : candidates) {
            divisor = computeGcd(graph.getPledgedKw(index), divisor);
            if (graph.getMinKw(index) < graph.getPledgedKw(index)) {
                divisor = computeGcd(terms.getTargetKw(), computeGcd(graph.getMinKw(index), divisor));
            }
        }
        unitKw = Math.max(1, divisor);
    }

    /**
     * Returns a selection between the target and the cap, or null.
     *
     * @param order the members of {@code finalSet} that add to the total, the most expensive first
     */
    static @Nullable Selection findFitting(
            ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed, int[] order) {
        int[] candidates = Arrays.stream(order).filter(confirmed::get).toArray();
        var search = new SubsetSums(graph, terms, candidates);
        while (search.remainingWork > 0 && terms.getCapKw() / search.unitKw <= MAX_CAP_UNITS) {
            long[] amounts = new long[graph.getPledgeCount()];
            if (!search.assignAmounts(candidates, amounts)) {
                return null;
            }
            finalSet.stream()
                    .filter(index -> !graph.addsToTotal(index))
                    .forEach(index -> amounts[index] = graph.getPledgedKw(index));
            var carrying = new FixedPoint(graph, confirmed, index -> amounts[index]);
            carrying.propagate();
            if (carrying.getTotalKw() >= terms.getTargetKw()) {
                var called = new FixedPoint(graph, finalSet, index -> amounts[index]);
                called.propagate();
                return new GraphSelection(graph, called.getMembers(), called::getCalledKw, called.getTotalKw());
            }
            candidates = Arrays.stream(candidates)
                    .filter(index -> carrying.getCalledKw(index) == amounts[index])
                    .toArray();
            search.remainingWork -= WORK_PER_NODE_AND_TABLE * graph.getSize();
        }
        return null;
    }

    /** Returns whether it found a total that fits. It then has set the kW of {@code candidates} in {@code amounts}. */
    private boolean assignAmounts(int[] candidates, long[] amounts) {
        int capUnits = (int) (terms.getCapKw() / unitKw);
        long targetUnits = Math.ceilDiv(terms.getTargetKw(), unitKw);
        BigInteger mask = BigInteger.ONE.shiftLeft(capUnits + 1).subtract(BigInteger.ONE);
        remainingWork -= capUnits / Long.SIZE;
        // Bit n of row k says that the k cheapest candidates can add up to n units.
        List<BigInteger> rows = new ArrayList<>(List.of(BigInteger.ONE));
        while (rows.getLast().bitLength() <= targetUnits) {
            if (rows.size() > candidates.length || remainingWork <= 0) {
                return false;
            }
            rows.add(addPledge(rows.getLast(), candidates[candidates.length - rows.size()], capUnits)
                    .and(mask));
        }
        int totalUnits = rows.removeLast().bitLength() - 1;
        while (!rows.isEmpty()) {
            int index = candidates[candidates.length - rows.size()];
            BigInteger cheaper = rows.removeLast();
            int units = cheaper.testBit(totalUnits) ? 0 : (int) (graph.getMinKw(index) / unitKw);
            while (!cheaper.testBit(totalUnits - units)) {
                units++;
            }
            amounts[index] = units * unitKw;
            totalUnits -= units;
        }
        return true;
    }

    /** Returns the totals of {@code row}, and each of them plus each amount that the pledge may be called with. */
    private BigInteger addPledge(BigInteger row, int index, int capUnits) {
        long minUnits = graph.getMinKw(index) / unitKw;
        long amountCount = Math.min(capUnits, graph.getPledgedKw(index) / unitKw) - minUnits + 1;
        BigInteger totals = amountCount > 0 ? row.shiftLeft((int) minUnits) : row;
        remainingWork -= 1 + totals.bitLength() / Long.SIZE;
        for (long addedCount = 1; addedCount < amountCount; addedCount *= 2) {
            totals = totals.or(totals.shiftLeft((int) Math.min(addedCount, amountCount - addedCount)));
            remainingWork -= 1 + totals.bitLength() / Long.SIZE;
        }
        return row.or(totals);
    }
}
