package dev.troth.core.clearing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses the standby pledges of a capped round, and those of them that a call commits. No method changes an argument. */
public final class StandbyOrder {
    /** A cheap pledge can leave no room under {@code max_kw} for the one that is needed, so a call may skip this many. */
    private static final int MAX_SKIPPED_COUNT = 8;

    private final ConditionGraph graph;

    StandbyOrder(ConditionGraph graph) {
        this.graph = graph;
    }

    /** Returns those of {@code pledges} that add to the total, by price and then by index. */
    public int[] sortByMerit(BitSet pledges) {
        return pledges.stream()
                .filter(graph::addsToTotal)
                .boxed()
                .sorted(Comparator.comparingLong(graph::getPricePerMwh))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns the holding members of the shortest prefix of {@code candidates} that adds {@code standbyKw}, or else of all. */
    public BitSet selectRetained(Selection committed, BitSet candidates, long standbyKw) {
        long[] baseKw = listAmounts(committed, committed.getMembers());
        long[] amountsKw =
                fillPrefix(baseKw, sortByMerit(candidates), Long.MAX_VALUE, committed.getTotalKw() + standbyKw);
        return PledgeSets.intersect(solve(amountsKw).getMembers(), candidates);
    }

    /** Returns the kW of {@code live} that hold if all of {@code callable} are called. */
    public long computeRestorableKw(Selection committed, BitSet live, BitSet callable) {
        long[] amountsKw = listAmounts(committed, live);
        callable.stream().forEach(index -> amountsKw[index] = graph.getPledgedKw(index));
        return committed.getTotalKw(solve(amountsKw).getMembers());
    }

    /** Returns the kW that hold among {@code live} and {@code call}. */
    public long computeRemainingKw(Selection committed, BitSet live, Map<Integer, Long> call) {
        long[] amountsKw = listAmounts(committed, live);
        call.forEach((index, kw) -> amountsKw[index] = kw);
        return solve(amountsKw).getTotalKw();
    }

    /**
     * Returns the kW to call, by index: the holding members of the shortest prefix of {@code order} that restores
     * {@code targetKw} beside {@code expected}, or else of all.
     *
     * @param limitKw the most that may be called in all
     */
    public SortedMap<Integer, Long> selectCall(
            Selection committed, BitSet expected, int[] order, long targetKw, long limitKw) {
        long[] baseKw = listAmounts(committed, expected);
        FixedPoint withAll = solve(fill(baseKw, order, order.length, Long.MAX_VALUE));
        int[] usable = Arrays.stream(order)
                .filter(index -> withAll.getCalledKw(index) > 0)
                .toArray();
        FixedPoint called = selectPrefix(baseKw, usable, targetKw, limitKw);
        int maxSkippedCount = withAll.getTotalKw() < targetKw ? 0 : Math.min(MAX_SKIPPED_COUNT, usable.length - 1);
        for (int count = 1; count <= maxSkippedCount && called.getTotalKw() < targetKw; count++) {
            FixedPoint later =
                    selectPrefix(baseKw, Arrays.copyOfRange(usable, count, usable.length), targetKw, limitKw);
            called = later.getTotalKw() >= targetKw ? later : called;
        }
        SortedMap<Integer, Long> call = new TreeMap<>();
        for (int index : usable) {
            if (called.getCalledKw(index) > 0) {
                call.put(index, called.getCalledKw(index));
            }
        }
        return call;
    }

    /** Lowers the prefix's last pledge as far as its {@code min_kw}, the target and the conditions that hold allow. */
    private FixedPoint selectPrefix(long[] baseKw, int[] order, long targetKw, long limitKw) {
        long[] amountsKw = fillPrefix(baseKw, order, limitKw, targetKw);
        FixedPoint best = solve(amountsKw);
        BitSet holding = best.getMembers();
        int lastIndex = Arrays.stream(order).filter(holding::get).reduce(-1, (_, next) -> next);
        if (lastIndex < 0) {
            return best;
        }
        for (long lowKw = getSmallestKw(lastIndex);
                lowKw < best.getCalledKw(lastIndex) && best.getTotalKw() > targetKw; ) {
            amountsKw[lastIndex] = (lowKw + best.getCalledKw(lastIndex)) / 2;
            FixedPoint lowered = solve(amountsKw);
            if (lowered.getTotalKw() >= targetKw && lowered.getMembers().equals(holding)) {
                best = lowered;
            } else {
                lowKw = amountsKw[lastIndex] + 1;
            }
        }
        return best;
    }

    /** Conditions are monotone, so bisection finds the shortest prefix that reaches {@code totalKw}. */
    private long[] fillPrefix(long[] baseKw, int[] order, long limitKw, long totalKw) {
        int lowCount = 0;
        int highCount = order.length;
        while (lowCount < highCount) {
            int count = (lowCount + highCount) / 2;
            if (solve(fill(baseKw, order, count, limitKw)).getTotalKw() >= totalKw) {
                highCount = count;
            } else {
                lowCount = count + 1;
            }
        }
        return fill(baseKw, order, lowCount, limitKw);
    }

    private long[] fill(long[] baseKw, int[] order, int count, long limitKw) {
        long[] amountsKw = baseKw.clone();
        long freeKw = limitKw;
        for (int position = 0; position < count; position++) {
            int index = order[position];
            if (getSmallestKw(index) <= freeKw) {
                amountsKw[index] = Math.min(graph.getPledgedKw(index), freeKw);
                freeKw -= amountsKw[index];
            }
        }
        return amountsKw;
    }

    private long getSmallestKw(int index) {
        return graph.getMinKw(index) == 0 ? graph.getPledgedKw(index) : graph.getMinKw(index);
    }

    private long[] listAmounts(Selection committed, BitSet members) {
        long[] amountsKw = new long[graph.getPledgeCount()];
        members.stream().forEach(index -> amountsKw[index] = committed.getCalledKw(index));
        return amountsKw;
    }

    private FixedPoint solve(long[] amountsKw) {
        var fixedPoint = new FixedPoint(
                graph, PledgeSets.select(amountsKw.length, index -> amountsKw[index] > 0), index -> amountsKw[index]);
        fixedPoint.propagate();
        return fixedPoint;
    }
}
