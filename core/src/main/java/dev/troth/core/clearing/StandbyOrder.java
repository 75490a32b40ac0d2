package dev.troth.core.clearing;

import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Chooses the standby pledges of a capped round, and those of them that a call of rules version 4 commits. No method changes an argument. */
public final class StandbyOrder {
    /** A cheap pledge can exclude the one that fits {@code max_kw}, so a call may skip any of this many first ones. */
    private static final int MAX_SKIPPED_COUNT = 8;

    /** After the solver has visited this many pledges and condition nodes, a call skips only prefixes. */
    private static final long MAX_SEARCH_STEPS = 2_000_000;

    private final ConditionGraph graph;
    private long stepCount;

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

    /** Returns the kW that hold among {@code live} and {@code call}. */
    public long computeRemainingKw(Selection committed, BitSet live, Map<Integer, Long> call) {
        return solveWithCall(committed, live, call).getTotalKw();
    }

    /** Returns the pledges that hold among {@code live} and {@code call}. */
    public BitSet findHolding(Selection committed, BitSet live, Map<Integer, Long> call) {
        return solveWithCall(committed, live, call).getMembers();
    }

    private FixedPoint solveWithCall(Selection committed, BitSet live, Map<Integer, Long> call) {
        long[] amountsKw = listAmounts(committed, live);
        call.forEach((index, kw) -> amountsKw[index] = kw);
        return solve(amountsKw);
    }

    /**
     * Returns the kW to call, by index: the holding members of the shortest prefix of {@code order} that restores
     * {@code target_kw} beside {@code expected}, or else of all. With {@code live}, they stay within {@code max_kw}.
     *
     * @param silentOwnerPledges the pledges of each silent owner, on which no other owner's call may rest
     */
    public SortedMap<Integer, Long> selectCall(
            Selection committed,
            BitSet live,
            BitSet expected,
            int[] order,
            List<BitSet> silentOwnerPledges,
            RoundTerms terms) {
        long[] expectedKw = listAmounts(committed, expected);
        long[] liveKw = listAmounts(committed, live);
        long freeKw = terms.getMaxKw() == 0
                ? Long.MAX_VALUE
                : terms.getMaxKw() - solve(liveKw).getTotalKw();
        int[] fitting = Arrays.stream(order)
                .filter(index -> getSmallestKw(index) <= freeKw)
                .toArray();
        int[] usable = filterOrder(fitting, findSupported(fillAll(expectedKw, fitting), silentOwnerPledges));
        while (usable.length > 0) {
            FixedPoint selected = terms.getMaxKw() == 0
                    ? selectPrefix(expectedKw, usable, terms.getTargetKw(), freeKw)
                    : selectWithinMaximum(expectedKw, liveKw, usable, freeKw, terms);
            long[] amountsKw = addCall(expectedKw, usable, selected);
            BitSet supported = findSupported(amountsKw, silentOwnerPledges);
            int[] called = filterOrder(usable, selected.getMembers());
            if (Arrays.stream(called).allMatch(supported::get)) {
                SortedMap<Integer, Long> call = new TreeMap<>();
                Arrays.stream(called).forEach(index -> call.put(index, amountsKw[index]));
                return call;
            }
            usable = Arrays.stream(usable)
                    .filter(index -> amountsKw[index] == 0 || supported.get(index))
                    .toArray();
        }
        return new TreeMap<>();
    }

    /** Returns the pledges that hold without those of any silent owner but their own. */
    BitSet findSupported(long[] amountsKw, List<BitSet> silentOwnerPledges) {
        long[] responsiveKw = amountsKw.clone();
        silentOwnerPledges.forEach(own -> own.stream().forEach(index -> responsiveKw[index] = 0));
        BitSet supported = solve(responsiveKw).getMembers();
        for (BitSet own : silentOwnerPledges) {
            long[] withOwnKw = responsiveKw.clone();
            own.stream().forEach(index -> withOwnKw[index] = amountsKw[index]);
            if (!Arrays.equals(withOwnKw, responsiveKw)) {
                supported = PledgeSets.unite(
                        supported, PledgeSets.intersect(own, solve(withOwnKw).getMembers()));
            }
        }
        return supported;
    }

    /** Returns the first attempt that restores the target, or else the one with the largest total. */
    private FixedPoint selectWithinMaximum(
            long[] expectedKw, long[] liveKw, int[] order, long freeKw, RoundTerms terms) {
        FixedPoint best = solve(expectedKw);
        for (int skippedMask : listSkippedMasks(order.length)) {
            if (best.getTotalKw() >= terms.getTargetKw()
                    || (stepCount > MAX_SEARCH_STEPS && !isPrefixMask(skippedMask))) {
                break;
            }
            int[] remaining = IntStream.range(0, order.length)
                    .filter(position -> position >= MAX_SKIPPED_COUNT || (skippedMask & (1 << position)) == 0)
                    .map(position -> order[position])
                    .toArray();
            // The effects whose conditions a call restores count toward max_kw too. It may restore all of these, or
            // none.
            long restorableKw = solve(fillAll(liveKw, remaining)).getMembers().stream()
                    .filter(graph::addsToTotal)
                    .mapToLong(index -> liveKw[index])
                    .sum();
            for (long limitKw : LongStream.of(terms.getMaxKw() - restorableKw, freeKw)
                    .distinct()
                    .toArray()) {
                long reachableKw = Math.min(
                        terms.getTargetKw(),
                        solve(fill(expectedKw, remaining, remaining.length, limitKw))
                                .getTotalKw());
                if (reachableKw > best.getTotalKw()) {
                    FixedPoint attempt = selectPrefix(expectedKw, remaining, reachableKw, limitKw);
                    best = solve(addCall(liveKw, remaining, attempt)).getTotalKw() <= terms.getMaxKw() ? attempt : best;
                }
            }
        }
        return best;
    }

    /** Returns the sets of positions that a call may skip, with the prefixes first. */
    private static List<Integer> listSkippedMasks(int pledgeCount) {
        return IntStream.range(0, 1 << Math.min(pledgeCount, MAX_SKIPPED_COUNT))
                .boxed()
                .sorted(Comparator.comparing(mask -> !isPrefixMask(mask)))
                .toList();
    }

    private static boolean isPrefixMask(int mask) {
        return (mask & (mask + 1)) == 0;
    }

    private static int[] filterOrder(int[] order, BitSet members) {
        return Arrays.stream(order).filter(members::get).toArray();
    }

    private static long[] addCall(long[] baseKw, int[] order, FixedPoint selected) {
        long[] amountsKw = baseKw.clone();
        Arrays.stream(order).forEach(index -> amountsKw[index] = selected.getCalledKw(index));
        return amountsKw;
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

    private long[] fillAll(long[] baseKw, int[] order) {
        return fill(baseKw, order, order.length, Long.MAX_VALUE);
    }

    /** Gives each of the first {@code count} pledges its smallest amount if that fits, and then raises them in order. */
    private long[] fill(long[] baseKw, int[] order, int count, long limitKw) {
        long[] amountsKw = baseKw.clone();
        long freeKw = limitKw;
        for (int position = 0; position < count; position++) {
            int index = order[position];
            if (getSmallestKw(index) <= freeKw) {
                amountsKw[index] = getSmallestKw(index);
                freeKw -= amountsKw[index];
            }
        }
        for (int position = 0; position < count; position++) {
            int index = order[position];
            if (amountsKw[index] > 0) {
                long addedKw = Math.min(graph.getPledgedKw(index) - amountsKw[index], freeKw);
                amountsKw[index] += addedKw;
                freeKw -= addedKw;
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
        stepCount += graph.getSize();
        var fixedPoint = new FixedPoint(
                graph, PledgeSets.select(amountsKw.length, index -> amountsKw[index] > 0), index -> amountsKw[index]);
        fixedPoint.propagate();
        return fixedPoint;
    }
}
