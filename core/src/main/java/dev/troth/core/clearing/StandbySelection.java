package dev.troth.core.clearing;

import dev.troth.core.clearing.FitSearch.Result;
import dev.troth.core.validation.Limits;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The standby call of rules version 5: the cheapest one within {@code max_kw} that restores the target and the false
 * conditions, or else the target alone, or else the cheapest of those with the largest total. If that total is larger
 * without some effects whose conditions are false, the call <em>displaces</em> them: they stay lost. The parameters are
 * those of {@link StandbyOrder#selectCall}, and an instance serves one call.
 */
public final class StandbySelection {
    /** A bisection starts no further trial after the steps of this many stages. */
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
    private final FixedPoint uncalled;
    private final BitSet holdingLive;
    private final BitSet displaced = new BitSet();

    /** The callable pledges that can hold, the preferred first. */
    private int[] usable = {};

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
        uncalled = Amounts.solve(graph, expectedKw);
        holdingLive = committed.solve(live);
    }

    /**
     * Returns the kW to call, by index.
     *
     * @param order the callable pledges, the preferred first
     */
    public SortedMap<Integer, Long> selectCall(int[] order) {
        BitSet supported = earlierRule.findSupported(addAll(order), silentOwnerPledges);
        usable = Arrays.stream(order).filter(supported::get).toArray();
        if (usable.length == 0) {
            return new TreeMap<>();
        }
        var retaining = new CallSearch(new BitSet(0));
        long[] restoringKw =
                Mutation.RESTORED_EFFECTS_RELEASED.isActive() && uncalled.getTotalKw() < terms.getTargetKw()
                        ? null
                        : findRestoringCall(retaining);
        if (restoringKw != null || uncalled.getTotalKw() >= terms.getTargetKw()) {
            return toCall(restoringKw);
        }
        SortedMap<Integer, Long> call = toCall(retaining.findLargestFit(uncalled.getTotalKw()));
        long reachedKw = earlierRule.computeRemainingKw(committed, expected, call);
        // Only the search of version 4 raises amounts for the sake of support, and it has other step limits.
        if (reachedKw < terms.getTargetKw() && (isLimited || !silentOwnerPledges.isEmpty())) {
            SortedMap<Integer, Long> earlierCall =
                    earlierRule.selectCall(committed, live, expected, order, silentOwnerPledges, terms);
            long earlierKw = earlierRule.computeRemainingKw(committed, expected, earlierCall);
            call = earlierKw > reachedKw ? earlierCall : call;
            reachedKw = Math.max(reachedKw, earlierKw);
        }
        BitSet displaceable = PledgeSets.filter(PledgeSets.subtract(live, holdingLive), graph::addsToTotal);
        if (reachedKw >= terms.getTargetKw() || terms.getMaxKw() == 0 || displaceable.isEmpty()) {
            return call;
        }
        long[] displacingKw = new CallSearch(displaceable).findLargestFit(reachedKw);
        if (displacingKw == null || (Mutation.CALL_DISPLACES_NO_EFFECT.isActive() && !displaceable.isEmpty())) {
            return call;
        }
        displaceEffects(displaceable, displacingKw);
        return toCall(displacingKw);
    }

    /** Returns the effects that the selected call would restore beyond {@code max_kw}. The caller must not change the set. */
    public BitSet getDisplaced() {
        return displaced;
    }

    /** Returns whether a search ended at its step limit or skipped amounts, so that a larger or cheaper call may exist. */
    public boolean isLimited() {
        return isLimited;
    }

    public long getStepCount() {
        return stepCount;
    }

    /**
     * Returns the cheapest amounts that meet the target and restore each condition that all of {@link #usable} would. If
     * there are none and the target holds, it restores the first condition that it can, and a later call may add others.
     */
    private long @Nullable [] findRestoringCall(CallSearch search) {
        FixedPoint full = solve(addAll(usable));
        BitSet restorable = PledgeSets.filter(
                expected,
                index -> graph.addsToTotal(index) && uncalled.getCalledKw(index) == 0 && full.getCalledKw(index) > 0);
        if (restorable.isEmpty()) {
            return null;
        }
        long[] amountsKw = search.findCheapestFit(restorable);
        if (uncalled.getTotalKw() < terms.getTargetKw() || restorable.cardinality() == 1) {
            return amountsKw;
        }
        for (int index = restorable.nextSetBit(0);
                amountsKw == null && index >= 0 && search.beginTrial();
                index = restorable.nextSetBit(index + 1)) {
            BitSet required = new BitSet();
            required.set(index);
            amountsKw = search.findCheapestFit(required);
        }
        return amountsKw;
    }

    /** Displaces the effects that the call would restore and {@code amountsKw} omits, except those that still fit. */
    private void displaceEffects(BitSet displaceable, long[] amountsKw) {
        FixedPoint restored = solve(addCall(liveKw, amountsKw));
        displaced.or(
                PledgeSets.filter(displaceable, index -> amountsKw[index] == 0 && restored.getCalledKw(index) > 0));
        long[] keptKw = addCall(liveKw, amountsKw);
        displaced.stream().forEach(index -> keptKw[index] = 0);
        // A kept effect whose condition is false could return with a later one, and push that one beyond max_kw.
        keepFittingEffects(keptKw, /* requiresTrueCondition= */ true);
        keepFittingEffects(keptKw, /* requiresTrueCondition= */ false);
    }

    /**
     * Moves the effects that fit {@code max_kw} from {@link #displaced} to {@code keptKw}, the cheapest first. Effects that
     * need each other return only without {@code requiresTrueCondition}.
     */
    private void keepFittingEffects(long[] keptKw, boolean requiresTrueCondition) {
        long totalKw = solve(keptKw).getTotalKw();
        long stepLimit = stepCount + FitSearch.getStageStepLimit(graph);
        for (int index : earlierRule.sortByMerit(displaced)) {
            if (totalKw + liveKw[index] <= terms.getMaxKw() && stepCount < stepLimit) {
                keptKw[index] = liveKw[index];
                long trialKw = solve(keptKw).getTotalKw();
                if (trialKw <= terms.getMaxKw() && (trialKw > totalKw || !requiresTrueCondition)) {
                    totalKw = trialKw;
                    displaced.clear(index);
                } else {
                    keptKw[index] = 0;
                }
            }
        }
    }

    private SortedMap<Integer, Long> toCall(long @Nullable [] amountsKw) {
        SortedMap<Integer, Long> call = new TreeMap<>();
        for (int index : usable) {
            if (amountsKw != null && amountsKw[index] > 0) {
                call.put(index, amountsKw[index]);
            }
        }
        return call;
    }

    private long[] addAll(int[] callable) {
        long[] fullKw = expectedKw.clone();
        Arrays.stream(callable).forEach(index -> fullKw[index] = graph.getPledgedKw(index));
        return fullKw;
    }

    private long[] addCall(long[] baseKw, long[] amountsKw) {
        long[] sumKw = baseKw.clone();
        Arrays.stream(usable).forEach(index -> sumKw[index] = amountsKw[index]);
        return sumKw;
    }

    private FixedPoint solve(long[] amountsKw) {
        stepCount += graph.getSize();
        return Amounts.solve(graph, amountsKw);
    }

    /** The searches among the calls that may displace the same effects. */
    private final class CallSearch {
        private final BitSet displaceable;
        /** {@link #expectedKw} without the displaceable effects. */
        private final long[] retainedKw;
        /** Bounds the total of the called pledges and of the displaceable effects that stay. */
        private final long freeKw;

        private final long capKw;
        private final long stepLimit = stepCount + MAX_BISECTION_STAGE_COUNT * FitSearch.getStageStepLimit(graph);

        CallSearch(BitSet displaceable) {
            this.displaceable = displaceable;
            retainedKw = Amounts.list(graph, PledgeSets.subtract(expected, displaceable), committed::getCalledKw);
            long silentKw = committed.getTotalKw(PledgeSets.subtract(holdingLive, expected));
            capKw = terms.getMaxKw() == 0 ? Limits.MAX_TOTAL_KW : terms.getMaxKw() - silentKw;
            freeKw = terms.getMaxKw() == 0 ? Limits.MAX_TOTAL_KW : computeFreeKw();
        }

        long @Nullable [] findCheapestFit(BitSet required) {
            return minimizeFit(required, terms.getTargetKw(), capKw, findFit(required, terms.getTargetKw(), capKw));
        }

        /** Returns the cheapest fit of those with the largest total up to the target, or null if none exceeds {@code baseKw}. */
        long @Nullable [] findLargestFit(long baseKw) {
            long reachedKw = baseKw;
            FitProblem problem = createProblem(new BitSet(0), baseKw + 1, capKw);
            long missedKw = 1
                    + Math.min(
                            terms.getTargetKw(),
                            Math.min(problem.capKw(), solve(problem.maxKw()).getTotalKw()));
            long highestKw = capKw;
            Result best = Result.createEmpty(false);
            for (long trialKw = missedKw - 1;
                    missedKw - reachedKw > 1 && beginTrial();
                    trialKw = (reachedKw + missedKw) / 2) {
                Result fit = findFit(new BitSet(0), trialKw, highestKw);
                long[] amountsKw = fit.amountsKw();
                if (amountsKw == null) {
                    missedKw = trialKw;
                    highestKw = fit.isLimited() ? highestKw : trialKw - 1;
                } else {
                    best = fit;
                    // The cheapest fit from trialKw on is also the cheapest from its own total on.
                    reachedKw = Math.min(terms.getTargetKw(), Amounts.sumCountedKw(graph, amountsKw));
                }
            }
            return minimizeFit(new BitSet(0), reachedKw, highestKw, best);
        }

        /** Returns whether steps remain for another search, and records it if not. */
        boolean beginTrial() {
            isLimited |= stepCount >= stepLimit;
            return stepCount < stepLimit;
        }

        private Result findFit(BitSet required, long lowestKw, long highestKw) {
            FitSearch search = createSearch(required, lowestKw, highestKw);
            Result fit = search.findFit();
            stepCount += search.getStepCount();
            isLimited |= fit.isLimited();
            return fit;
        }

        private long @Nullable [] minimizeFit(BitSet required, long lowestKw, long highestKw, Result fit) {
            if (fit.unproven().isEmpty()) {
                return fit.amountsKw();
            }
            FitSearch search = createSearch(required, lowestKw, highestKw);
            Result cheapest = search.minimizeFit(fit);
            stepCount += search.getStepCount();
            isLimited |= Arrays.stream(usable).anyMatch(cheapest.unproven()::get);
            return cheapest.amountsKw();
        }

        private FitSearch createSearch(BitSet required, long lowestKw, long highestKw) {
            return new FitSearch(
                    createProblem(required, lowestKw, highestKw),
                    (partLowestKw, partHighestKw) -> createProblem(required, partLowestKw, partHighestKw),
                    FitSearch.getStageStepLimit(graph));
        }

        /**
         * An expected effect whose condition is false is a candidate too, because a call can restore it. The search
         * cannot release those in {@code required}, nor those that every total from {@code lowestKw} on restores.
         */
        private FitProblem createProblem(BitSet required, long lowestKw, long highestKw) {
            long[] minKw = expectedKw.clone();
            long[] maxKw = expectedKw.clone();
            for (int index : usable) {
                minKw[index] = graph.getMinKw(index);
                maxKw[index] = minKw[index] <= freeKw ? graph.getPledgedKw(index) : 0;
            }
            FixedPoint restored =
                    Mutation.RESTORED_EFFECTS_RELEASED.isActive() ? uncalled : solveAtTotal(retainedKw, lowestKw);
            BitSet failing =
                    PledgeSets.filter(expected, index -> graph.addsToTotal(index) && uncalled.getCalledKw(index) == 0);
            BitSet fixed =
                    PledgeSets.unite(required, PledgeSets.filter(failing, index -> restored.getCalledKw(index) > 0));
            int[] order = IntStream.concat(
                            IntStream.range(0, usable.length)
                                    .map(position -> usable[usable.length - 1 - position])
                                    .filter(index -> maxKw[index] > 0),
                            PledgeSets.subtract(failing, fixed).stream())
                    .toArray();
            FixedPoint possible = Amounts.createFixedPoint(graph, maxKw);
            possible.falsifyThresholdsAbove(highestKw);
            possible.propagate();
            stepCount += 2 * graph.getSize();
            long possibleKw = committed.getTotalKw(
                    PledgeSets.filter(expected, index -> retainedKw[index] > 0 && possible.getCalledKw(index) > 0));
            return new FitProblem(
                    graph,
                    minKw,
                    maxKw,
                    order,
                    fixed,
                    lowestKw,
                    Mutation.RESTORED_EFFECTS_RELEASED.isActive()
                            ? highestKw
                            : Math.min(highestKw, possibleKw + freeKw),
                    List.of(),
                    this::isPermitted);
        }

        /** Returns the most kW that can join the total without exceeding {@code max_kw}, with the effects that they restore. */
        private long computeFreeKw() {
            long[] amountsKw = Amounts.list(graph, PledgeSets.subtract(live, displaceable), committed::getCalledKw);
            long fittingKw = 0;
            long exceedingKw = terms.getMaxKw() - committed.getTotalKw(holdingLive) + 1;
            for (long trialKw = exceedingKw - 1; exceedingKw - fittingKw > 1; trialKw = (fittingKw + exceedingKw) / 2) {
                FixedPoint holding = Amounts.createFixedPoint(graph, amountsKw);
                addToTotal(holding, trialKw);
                holding.propagate();
                stepCount += graph.getSize();
                if (holding.getTotalKw() <= terms.getMaxKw()) {
                    fittingKw = trialKw;
                } else {
                    exceedingKw = trialKw;
                }
            }
            return fittingKw;
        }

        /** Returns the pledges that hold among {@code amountsKw} if their conditions read the total as {@code totalKw}. */
        private FixedPoint solveAtTotal(long[] amountsKw, long totalKw) {
            FixedPoint holding = Amounts.createFixedPoint(graph, amountsKw);
            addToTotal(holding, totalKw - holding.getTotalKw());
            holding.setListener(_ -> FixedPoint.ALL_COUNTERS & ~FixedPoint.TOTAL_BIT);
            holding.propagate();
            stepCount += graph.getSize();
            return holding;
        }

        /** Every usable pledge feeds the total, so any of them can stand for a call. */
        private void addToTotal(FixedPoint holding, long kw) {
            holding.addToCounters(usable[0], kw, FixedPoint.TOTAL_BIT);
        }

        /** Each effect that a call restores counts toward {@code max_kw}, also if it is silent, unless it is displaced. */
        private boolean isPermitted(long[] amountsKw) {
            long[] actingKw = addCall(liveKw, amountsKw);
            long[] supportingKw = addCall(expectedKw, amountsKw);
            displaceable.stream().forEach(index -> actingKw[index] = supportingKw[index] = amountsKw[index]);
            if (terms.getMaxKw() != 0 && Amounts.solve(graph, actingKw).getTotalKw() > terms.getMaxKw()) {
                return false;
            }
            BitSet supported = earlierRule.findSupported(supportingKw, silentOwnerPledges);
            boolean isSupported =
                    Arrays.stream(usable).allMatch(index -> amountsKw[index] == 0 || supported.get(index));
            // The search does not raise an amount for the sake of support, so it may skip a larger call that has it.
            isLimited |= !isSupported
                    && Arrays.stream(usable)
                            .anyMatch(index -> amountsKw[index] > 0 && amountsKw[index] < graph.getPledgedKw(index));
            return isSupported;
        }
    }
}
