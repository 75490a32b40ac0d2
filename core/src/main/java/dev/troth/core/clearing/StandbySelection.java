package dev.troth.core.clearing;

import dev.troth.core.clearing.FitSearch.Result;
import dev.troth.core.validation.Limits;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The standby call of rules version 5: the cheapest one within {@code max_kw} that restores the target and the false
 * conditions, or else the target alone, or else the cheapest of those with the largest total. The parameters are those of {@link StandbyOrder#selectCall}, and an
 * instance serves one call.
 */
public final class StandbySelection {
    private static final long MAX_BISECTION_STAGE_COUNT = 4;

    private final ConditionGraph graph;
    private final RoundTerms terms;
    private final StandbyOrder earlierRule;
    private final Selection committed;
    private final BitSet live;
    private final BitSet expected;
    private final List<BitSet> silentOwnerPledges;
    private final long[] liveKw;
    private final long[] expectedKw;
    private long stepCount;
    private boolean isLimited;

    StandbySelection(
            ConditionGraph graph,
            RoundTerms terms,
            Selection committed,
            BitSet live,
            BitSet expected,
            List<BitSet> silentOwnerPledges) {
        this.graph = graph;
        this.terms = terms;
        this.committed = committed;
        this.live = live;
        this.expected = expected;
        this.silentOwnerPledges = silentOwnerPledges;
        earlierRule = new StandbyOrder(graph);
        liveKw = Amounts.list(graph, live, committed::getCalledKw);
        expectedKw = Amounts.list(graph, expected, committed::getCalledKw);
    }

    /**
     * Returns the kW to call, by index.
     *
     * @param order the callable pledges, the preferred first
     */
    public SortedMap<Integer, Long> selectCall(int[] order) {
        FixedPoint uncalled = Amounts.solve(graph, expectedKw);
        long[] fullKw = expectedKw.clone();
        Arrays.stream(order).forEach(index -> fullKw[index] = graph.getPledgedKw(index));
        BitSet supported = earlierRule.findSupported(fullKw, silentOwnerPledges);
        int[] usable = Arrays.stream(order).filter(supported::get).toArray();
        long[] restoringKw = findRestoringCall(usable, uncalled);
        if (restoringKw != null || uncalled.getTotalKw() >= terms.getTargetKw()) {
            return toCall(usable, restoringKw);
        }
        FitProblem problem = createProblem(usable, uncalled, new BitSet(0));
        long reachedKw = uncalled.getTotalKw();
        long missedKw = 1
                + Math.min(
                        terms.getTargetKw(),
                        Math.min(
                                problem.capKw(),
                                Amounts.solve(graph, problem.maxKw()).getTotalKw()));
        stepCount += 8 * graph.getSize();
        Result best = Result.createEmpty(false);
        for (long trialKw = missedKw - 1; missedKw - reachedKw > 1; trialKw = (reachedKw + missedKw) / 2) {
            if (hasReachedStepLimit()) {
                isLimited = true;
                break;
            }
            var search = new FitSearch(problem.withRange(trialKw, problem.capKw()));
            Result fit = search.findFit();
            stepCount += search.getStepCount();
            isLimited |= fit.isLimited();
            if (fit.amountsKw() == null) {
                missedKw = trialKw;
            } else {
                best = fit;
                reachedKw = trialKw;
            }
        }
        // Only the search of version 4 raises amounts for the sake of support, and it has other step limits.
        if ((isLimited || !silentOwnerPledges.isEmpty()) && reachedKw < terms.getTargetKw()) {
            SortedMap<Integer, Long> call =
                    earlierRule.selectCall(committed, live, expected, order, silentOwnerPledges, terms);
            if (earlierRule.computeRemainingKw(committed, expected, call) > reachedKw) {
                return call;
            }
        }
        var search = new FitSearch(problem.withRange(reachedKw, problem.capKw()));
        Result cheapest = search.minimizeFit(best);
        long[] amountsKw = cheapest.amountsKw();
        isLimited |= !cheapest.unproven().isEmpty();
        stepCount += search.getStepCount();
        return toCall(usable, amountsKw);
    }

    /**
     * Returns the cheapest amounts that meet the target and restore each condition that all of {@code usable} would. If
     * there are none and the target holds, it restores the first condition that it can, and a later call may add others.
     */
    private long @Nullable [] findRestoringCall(int[] usable, FixedPoint uncalled) {
        long[] fullKw = expectedKw.clone();
        Arrays.stream(usable).forEach(index -> fullKw[index] = graph.getPledgedKw(index));
        FixedPoint full = Amounts.solve(graph, fullKw);
        BitSet restorable = PledgeSets.filter(
                expected,
                index -> graph.addsToTotal(index) && uncalled.getCalledKw(index) == 0 && full.getCalledKw(index) > 0);
        if (restorable.isEmpty()) {
            return null;
        }
        long[] amountsKw = findCheapestFit(createProblem(usable, uncalled, restorable));
        if (uncalled.getTotalKw() < terms.getTargetKw() || restorable.cardinality() == 1) {
            return amountsKw;
        }
        for (int index = restorable.nextSetBit(0);
                amountsKw == null && index >= 0 && !hasReachedStepLimit();
                index = restorable.nextSetBit(index + 1)) {
            BitSet required = new BitSet();
            required.set(index);
            amountsKw = findCheapestFit(createProblem(usable, uncalled, required));
        }
        return amountsKw;
    }

    private long @Nullable [] findCheapestFit(FitProblem problem) {
        var search = new FitSearch(problem);
        long[] amountsKw = search.minimizeFit(search.findFit()).amountsKw();
        stepCount += search.getStepCount() + 2 * graph.getSize();
        return amountsKw;
    }

    private boolean hasReachedStepLimit() {
        return stepCount >= MAX_BISECTION_STAGE_COUNT * FitSearch.getStageStepLimit(graph);
    }

    private static SortedMap<Integer, Long> toCall(int[] usable, long @Nullable [] amountsKw) {
        SortedMap<Integer, Long> call = new TreeMap<>();
        for (int index : usable) {
            if (amountsKw != null && amountsKw[index] > 0) {
                call.put(index, amountsKw[index]);
            }
        }
        return call;
    }

    /** Returns whether a search of {@link #selectCall} ended at its step limit, so that a larger or cheaper call may exist. */
    public boolean isLimited() {
        return isLimited;
    }

    public long getStepCount() {
        return stepCount;
    }

    /** An expected effect whose condition is false is a candidate too, because a call can restore it. Those in {@code required} must hold. */
    private FitProblem createProblem(int[] usable, FixedPoint uncalled, BitSet required) {
        long[] minKw = expectedKw.clone();
        long[] maxKw = expectedKw.clone();
        for (int index : usable) {
            minKw[index] = graph.getMinKw(index);
            maxKw[index] = graph.getPledgedKw(index);
        }
        int[] order = IntStream.concat(
                        IntStream.range(0, usable.length).map(position -> usable[usable.length - 1 - position]),
                        expected.stream()
                                .filter(index -> graph.addsToTotal(index)
                                        && uncalled.getCalledKw(index) == 0
                                        && !required.get(index)))
                .toArray();
        long silentKw = committed.getTotalKw(PledgeSets.subtract(committed.solve(live), expected));
        long capKw = terms.getMaxKw() == 0 ? Limits.MAX_TOTAL_KW : terms.getMaxKw() - silentKw;
        return new FitProblem(
                graph,
                minKw,
                maxKw,
                order,
                required,
                terms.getTargetKw(),
                capKw,
                List.of(),
                amountsKw -> isPermitted(usable, amountsKw));
    }

    /** Each effect that a call restores counts toward {@code max_kw}, also if it is silent or the search has released it. */
    private boolean isPermitted(int[] usable, long[] amountsKw) {
        if (terms.getMaxKw() != 0
                && Amounts.solve(graph, addCall(liveKw, usable, amountsKw)).getTotalKw() > terms.getMaxKw()) {
            return false;
        }
        BitSet supported = earlierRule.findSupported(addCall(expectedKw, usable, amountsKw), silentOwnerPledges);
        return Arrays.stream(usable).allMatch(index -> amountsKw[index] == 0 || supported.get(index));
    }

    private static long[] addCall(long[] baseKw, int[] usable, long[] amountsKw) {
        long[] sumKw = baseKw.clone();
        Arrays.stream(usable).forEach(index -> sumKw[index] = amountsKw[index]);
        return sumKw;
    }
}
