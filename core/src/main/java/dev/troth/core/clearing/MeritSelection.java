package dev.troth.core.clearing;

import dev.troth.core.clearing.FitSearch.Result;
import dev.troth.core.clearing.PackingSearch.Group;
import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The cap rule of rules version 5, as docs/conditions.md defines it. A valid selection contains one of confirmed pledges
 * alone, so {@link FitSearch} sees only those. An instance serves one decision, and accumulates its steps.
 */
public final class MeritSelection {
    /** Enough for the 20 tables that bisect the totals of 300 pledges and 800 MW. */
    private static final long MAX_BISECTION_STAGE_COUNT = 12;

    private static final int MAX_LIMITED_TRIAL_COUNT = 2;

    /** The cheapest valid selection within the round's cap, or within the smallest total if that is larger. */
    public static final class Cheapest {
        private final long[] amountsKw;
        private final BitSet unproven;
        private final long capKw;

        private Cheapest(Result fit, long capKw) {
            amountsKw = Objects.requireNonNull(fit.amountsKw());
            unproven = fit.unproven();
            this.capKw = capKw;
        }

        public BitSet getMembers() {
            return Amounts.selectMembers(amountsKw);
        }
    }

    private final ConditionGraph graph;
    private final RoundTerms terms;
    private final BitSet candidates;
    private final BitSet packed;
    private final BitSet confirmed;
    private final FitProblem problem;
    private long stepCount;
    private boolean isLimited;

    MeritSelection(
            ConditionGraph graph,
            RoundTerms terms,
            BitSet candidates,
            List<Group> groups,
            BitSet packed,
            BitSet confirmed) {
        this.graph = graph;
        this.terms = terms;
        this.candidates = candidates;
        this.packed = packed;
        this.confirmed = confirmed;
        BitSet members = PledgeSets.intersect(candidates, confirmed);
        // A pledge of another product is released only for its claim, and only after all others are settled.
        IntStream groupedUncounted = groups.stream()
                .flatMap(group -> group.pledgeIndexes().reversed().stream())
                .mapToInt(Integer::intValue)
                .filter(index -> members.get(index) && !graph.addsToTotal(index));
        problem = new FitProblem(
                graph,
                Amounts.list(
                        graph,
                        members,
                        index -> graph.addsToTotal(index) ? graph.getMinKw(index) : graph.getPledgedKw(index)),
                Amounts.list(graph, members, graph::getPledgedKw),
                IntStream.concat(Arrays.stream(MeritOrder.sortMostExpensiveFirst(graph, members)), groupedUncounted)
                        .toArray(),
                terms.getTargetKw(),
                terms.getCapKw(),
                groups,
                _ -> true);
        stepCount = 4 * graph.getSize();
    }

    /** Returns whether it found a valid selection within {@code max_kw}. If so, {@link #findCheapest} finds one too. */
    public boolean fitsMaximum() {
        Result fit = findFit(terms.getMaxKw());
        isLimited |= fit.isLimited();
        return fit.amountsKw() != null;
    }

    /** Returns the smallest total of a selection that meets the target. Requires that {@link #fitsMaximum} is false. */
    public long findSmallestTotalKw() {
        return Amounts.sumCountedKw(graph, findSmallestFit(terms.getMaxKw(), listPackedKw()));
    }

    public Cheapest findCheapest() {
        long capKw = terms.getCapKw();
        Result fit = findFit(capKw);
        if (fit.amountsKw() == null) {
            isLimited |= fit.isLimited();
            long[] knownKw = listPackedKw();
            if (terms.getMaxKw() != 0 && Amounts.sumCountedKw(graph, knownKw) > terms.getMaxKw()) {
                knownKw = Objects.requireNonNull(findFit(terms.getMaxKw()).amountsKw());
            }
            long[] smallestKw = findSmallestFit(capKw, knownKw);
            capKw = Math.max(capKw, Amounts.sumCountedKw(graph, smallestKw));
            fit = searchWithin(capKw);
            fit = fit.amountsKw() == null ? FitSearch.createUnproven(smallestKw) : fit;
        }
        var search = new FitSearch(problem.withRange(terms.getTargetKw(), capKw));
        var cheapest = new Cheapest(search.minimizeFit(fit), capKw);
        stepCount += search.getStepCount();
        return cheapest;
    }

    /**
     * Lowers {@code members} toward {@code cheapest}, from the most expensive down, until the total fits.
     *
     * @param members a superset of {@code cheapest} whose conditions hold
     */
    public Selection trimToCap(BitSet members, Cheapest cheapest) {
        return createSelection(lowerToCap(members, List.of(), cheapest));
    }

    /**
     * Lowers all candidates toward {@code cheapest} until every packing of the claims fits the cap, and then packs them,
     * the cheapest pledge first. Packing first would let a pledge that the cap releases exclude a cheaper replacement.
     *
     * @return empty if the cap leaves no room above the target, so that only {@code cheapest} is in merit order, or if the
     *     search ran out of steps
     */
    public Optional<Selection> trimAndPack(Cheapest cheapest) {
        if (terms.getCapKw() == terms.getTargetKw() || cheapest.capKw > terms.getCapKw()) {
            return Optional.empty();
        }
        FixedPoint called = lowerToCap(candidates, problem.groups(), cheapest);
        List<Group> groups = listUnloweredGroups(called);
        var grouped = new BitSet();
        groups.forEach(group -> group.pledgeIndexes().forEach(grouped::set));
        int[] mostExpensiveFirst = MeritOrder.sortMostExpensiveFirst(graph, grouped);
        int[] order = IntStream.concat(
                        IntStream.range(0, mostExpensiveFirst.length)
                                .map(position -> mostExpensiveFirst[mostExpensiveFirst.length - 1 - position]),
                        grouped.stream().filter(index -> !graph.addsToTotal(index)))
                .toArray();
        var state = new PackingState(
                graph,
                terms.getTargetKw(),
                called.getMembers(),
                confirmed,
                groups,
                graph::getPledgedKw,
                called::getCalledKw);
        PackingSearch.Result packing = new PackingSearch(graph, state, _ -> true).search(order);
        stepCount += 4 * graph.getSize() + packing.stepCount();
        isLimited |= packing.isLimited();
        return Optional.ofNullable(packing.members())
                .map(members -> createSelection(new FixedPoint(graph, members, called::getCalledKw)));
    }

    /** Every remaining valid selection has a lowered pledge of a group, so that pledge only reduces the group's limit. */
    private List<Group> listUnloweredGroups(FixedPoint called) {
        List<Group> groups = new ArrayList<>();
        for (Group group : problem.groups()) {
            List<Integer> indexes = new ArrayList<>();
            long limitKw = group.limitKw();
            for (int index : group.pledgeIndexes()) {
                if (called.getCalledKw(index) == graph.getPledgedKw(index)) {
                    indexes.add(index);
                } else if (called.getCalledKw(index) > 0) {
                    limitKw -= graph.getPledgedKw(index);
                }
            }
            if (!indexes.isEmpty()) {
                groups.add(new Group(indexes, limitKw));
            }
        }
        return groups;
    }

    private Selection createSelection(FixedPoint called) {
        return new GraphSelection(graph, called.getMembers(), called::getCalledKw, called.getTotalKw());
    }

    private FixedPoint lowerToCap(BitSet members, List<Group> groups, Cheapest cheapest) {
        var total = new GroupedTotal(graph, members, groups);
        stepCount += 4 * graph.getSize() + total.getStepCount();
        FixedPoint called = total.getCalled();
        BitSet independent = selectIndependent(members);
        for (int index : MeritOrder.sortMostExpensiveFirst(graph, members)) {
            long excessKw = total.getUpperBoundKw() - cheapest.capKw;
            if (excessKw <= 0) {
                break;
            }
            isLimited |= cheapest.unproven.get(index);
            long kw = called.getCalledKw(index);
            long boundKw = cheapest.amountsKw[index];
            long loweredKw = kw - excessKw - total.getOverflowKw(index);
            // At a lower price, a dependent pledge could be released with one that it requires, and a grouped one for
            // its group. So it is released at any price, or raising its price would gain kW.
            if (loweredKw >= graph.getMinKw(index)
                    && (boundKw > 0 || (independent.get(index) && !total.isGrouped(index)))) {
                boundKw = Math.max(boundKw, loweredKw);
            }
            called.reduceKw(index, kw - boundKw);
            called.propagate();
        }
        return called;
    }

    /** Returns whether a search ended at its step limit, so that a result so far may differ from the definition's. */
    public boolean isLimited() {
        return isLimited;
    }

    public long getStepCount() {
        return stepCount;
    }

    /** Returns the members whose conditions are true if the total is the target and every other sum is 0. */
    private BitSet selectIndependent(BitSet members) {
        var isolated = new FixedPoint(graph, members, graph::getPledgedKw);
        isolated.setListener(_ -> 0);
        members.stream()
                .forEach(index -> isolated.addToCounters(index, -graph.getPledgedKw(index), FixedPoint.ALL_COUNTERS));
        members.stream()
                .filter(graph::addsToTotal)
                .findFirst()
                .ifPresent(index -> isolated.addToCounters(index, terms.getTargetKw(), FixedPoint.TOTAL_BIT));
        isolated.propagate();
        return isolated.getMembers();
    }

    /** Where the search is undecided, the different order of version 4's searches can still find a fit. */
    private Result findFit(long capKw) {
        Result fit = searchWithin(capKw);
        if (!fit.isLimited()) {
            return fit;
        }
        stepCount += 2 * FitSearch.getStageStepLimit(graph);
        Selection fallback =
                MeritOrder.select(graph, terms.toBuilder().setCapKw(capKw).build(), packed, confirmed, Rules.VERSION_4);
        long[] carryingKw = Amounts.list(graph, fallback.solve(confirmed), fallback::getCalledKw);
        return Amounts.sumCountedKw(graph, carryingKw) <= capKw ? FitSearch.createUnproven(carryingKw) : fit;
    }

    private Result searchWithin(long capKw) {
        var search = new FitSearch(problem.withRange(terms.getTargetKw(), capKw));
        Result fit = search.findFit();
        stepCount += search.getStepCount();
        return fit;
    }

    /** Bisects between a cap that has no known fit and the total of the fit {@code knownKw}. */
    private long[] findSmallestFit(long infeasibleKw, long[] knownKw) {
        long stepLimit = stepCount + MAX_BISECTION_STAGE_COUNT * FitSearch.getStageStepLimit(graph);
        int limitedCount = 0;
        long[] smallestKw = knownKw;
        long lowKw = infeasibleKw;
        long highKw = Amounts.sumCountedKw(graph, knownKw);
        // The first trial needs no search, and leaves a range of about one pledge.
        for (long trialKw = highKw - 1; highKw - lowKw > 1; trialKw = (lowKw + highKw) / 2) {
            if (stepCount >= stepLimit || limitedCount == MAX_LIMITED_TRIAL_COUNT) {
                isLimited = true;
                break;
            }
            Result fit = searchWithin(trialKw);
            limitedCount += fit.isLimited() ? 1 : 0;
            isLimited |= fit.isLimited();
            if (fit.amountsKw() == null) {
                lowKw = trialKw;
            } else {
                smallestKw = fit.amountsKw();
                highKw = Amounts.sumCountedKw(graph, smallestKw);
            }
        }
        return smallestKw;
    }

    private long[] listPackedKw() {
        long[] amountsKw = Amounts.list(graph, PledgeSets.intersect(packed, confirmed), graph::getPledgedKw);
        return Amounts.list(graph, Amounts.solve(graph, amountsKw));
    }
}
