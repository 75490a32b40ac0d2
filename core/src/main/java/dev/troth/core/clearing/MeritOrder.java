package dev.troth.core.clearing;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cap rule up to rules version 4. Its results are logged and replayed, so any change to the order of trials or to the
 * counting of steps needs a new rules version.
 *
 * <p>An optimal selection is NP-hard. This rule starts from the full set, which is feasible, and lowers or removes
 * pledges from the most expensive down until the total fits the cap. It keeps a change only if the confirmed pledges
 * still meet the target after every dependent pledge has been removed. Every intermediate state is therefore a valid
 * result, and the search can stop at its step limit. The result exceeds the cap if no trial gets below it.
 */
final class MeritOrder {
    private static final long BASE_STEP_LIMIT = 200_000;
    private static final long STEP_LIMIT_PER_NODE = 16;
    /** Charged for setting up a pass. */
    private static final long STEPS_PER_NODE_AND_PASS = 4;

    private static final long MARGIN_PLEDGE_COUNT = 8;

    private final ConditionGraph graph;
    private final RoundTerms terms;
    private final FixedPoint called;
    /** The greatest fixed point of the confirmed members of {@link #called}, at the same amounts. */
    private final FixedPoint carrying;

    private MeritOrder(ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed) {
        this.graph = graph;
        this.terms = terms;
        var confirmedMembers = (BitSet) finalSet.clone();
        confirmedMembers.and(confirmed);
        called = new FixedPoint(graph, finalSet, graph::getPledgedKw);
        carrying = new FixedPoint(graph, confirmedMembers, graph::getPledgedKw);
        called.propagate();
        carrying.propagate();
        carrying.setSavepoint();
    }

    static Selection select(
            ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed, Rules blockRules) {
        int[] order = sortMostExpensiveFirst(graph, finalSet);
        long stepLimit = BASE_STEP_LIMIT + STEP_LIMIT_PER_NODE * graph.getSize();
        // A pass that starts gets the whole limit, so the total is at most about twice the limit.
        long remainingSteps = stepLimit;
        Selection best = new GraphSelection(graph, finalSet, graph::getPledgedKw, Long.MAX_VALUE);
        // Pass 0 follows the merit order. It can end above the cap, because it keeps cheap pledges that need a larger
        // total, or because indivisible amounts add up badly. So each odd pass first removes the former, and each pair
        // of passes starts one pledge further down the order and wraps around.
        for (int pass = 0;
                pass < 2 * order.length && remainingSteps > 0 && best.getTotalKw() > terms.getCapKw();
                pass++) {
            var search = new MeritOrder(graph, terms, finalSet, confirmed);
            if (pass % 2 == 0 || search.tryRemovingThresholdsAboveCap()) {
                Selection selection = search.trim(order, pass / 2, stepLimit);
                best = selection.getTotalKw() < best.getTotalKw() ? selection : best;
            }
            remainingSteps -= search.carrying.getStepCount() + STEPS_PER_NODE_AND_PASS * graph.getSize();
        }
        if (best.getTotalKw() > terms.getCapKw() && blockRules.has(Feature.CAP_SUBSET_SEARCH)) {
            Selection fitting = new SubsetSearch(graph, terms, confirmed, order).findFitting(finalSet, 0, 0);
            if (fitting == null) {
                fitting = SubsetSums.findFitting(graph, terms, finalSet, confirmed, order);
            }
            if (fitting == null && blockRules.has(Feature.CAP_PACKING_SEARCH)) {
                BitSet reduced = reduceToMargin(graph, terms, finalSet, confirmed, order, stepLimit);
                fitting = findPacking(graph, terms, reduced, confirmed, order);
                if (fitting == null && !reduced.equals(finalSet)) {
                    fitting = findPacking(graph, terms, finalSet, confirmed, order);
                }
            }
            return Objects.requireNonNullElse(fitting, best);
        }
        return best;
    }

    /** Runs pass 0 toward a total a few pledges above the cap. A search of the result has few conditions to repair. */
    private static BitSet reduceToMargin(
            ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed, int[] order, long stepLimit) {
        long meanKw = Arrays.stream(order).mapToLong(graph::getPledgedKw).sum() / order.length;
        long marginKw = MARGIN_PLEDGE_COUNT * meanKw;
        RoundTerms raised = terms.toBuilder()
                .setTargetKw(terms.getCapKw() + marginKw)
                .setCapKw(terms.getCapKw() + 2 * marginKw)
                .build();
        var pass = new MeritOrder(graph, raised, finalSet, confirmed);
        return pass.tryRemovingThresholdsAboveCap()
                ? pass.trim(order, 0, stepLimit).getMembers()
                : pass.called.getMembers();
    }

    /** Searches the confirmed pledges as one group whose limit is the cap. A pass then lowers the divisible ones. */
    private static @Nullable Selection findPacking(
            ConditionGraph graph, RoundTerms terms, BitSet finalSet, BitSet confirmed, int[] order) {
        List<Integer> cheapestFirst = Arrays.stream(order)
                .filter(finalSet::get)
                .filter(confirmed::get)
                .boxed()
                .toList()
                .reversed();
        var state = new PackingState(
                graph,
                terms.getTargetKw(),
                PledgeSets.filter(finalSet, index -> confirmed.get(index) || !graph.addsToTotal(index)),
                confirmed,
                List.of(new PackingSearch.Group(cheapestFirst, terms.getCapKw())),
                graph::getMinKw);
        Function<BitSet, Selection> pass = members ->
                new MeritOrder(graph, terms, members, confirmed).trim(order, 0, STEP_LIMIT_PER_NODE * graph.getSize());
        BitSet members = new PackingSearch(graph, state, set -> pass.apply(set).getTotalKw() <= terms.getCapKw())
                .search(cheapestFirst.stream().mapToInt(Integer::intValue).toArray())
                .members();
        return members == null ? null : pass.apply(members);
    }

    /** A depth-first search of the subsets that meet the target, which releases the more expensive pledges first. */
    private static final class SubsetSearch {
        private final ConditionGraph graph;
        private final RoundTerms terms;
        private final BitSet confirmed;
        private final int[] order;

        /** Each level costs a pass and removes a pledge, so this limits the recursion to a few hundred levels. */
        private long remainingSteps = BASE_STEP_LIMIT;

        SubsetSearch(ConditionGraph graph, RoundTerms terms, BitSet confirmed, int[] order) {
            this.graph = graph;
            this.terms = terms;
            this.confirmed = confirmed;
            this.order = order;
        }

        /** The members before {@code firstPosition} in the order are kept, and need at least {@code keptKw}. */
        @Nullable
        Selection findFitting(BitSet candidates, int firstPosition, long keptKw) {
            var pass = new MeritOrder(graph, terms, candidates, confirmed);
            BitSet members = pass.called.getMembers();
            Selection trimmed =
                    pass.carrying.getTotalKw() < terms.getTargetKw() ? null : pass.trim(order, 0, remainingSteps);
            remainingSteps -= pass.carrying.getStepCount() + STEPS_PER_NODE_AND_PASS * graph.getSize();
            if (trimmed == null || trimmed.getTotalKw() <= terms.getCapKw()) {
                return trimmed;
            }
            long neededKw = keptKw;
            for (int position = firstPosition;
                    position < order.length && neededKw <= terms.getCapKw() && remainingSteps > 0;
                    position++) {
                int index = order[position];
                if (members.get(index)) {
                    members.clear(index);
                    Selection fitting = findFitting(members, position + 1, neededKw);
                    if (fitting != null) {
                        return fitting;
                    }
                    members.set(index);
                    neededKw += graph.getMinKw(index);
                }
            }
            return null;
        }
    }

    /** Returns the members that add to the total. Of two with the same price, the later one counts as more expensive. */
    static int[] sortMostExpensiveFirst(ConditionGraph graph, BitSet members) {
        // The limits leave room for a price and an index in one long, which sorts without objects.
        return members.stream()
                .filter(graph::addsToTotal)
                .mapToLong(index -> -((Mutation.REVERSED_MERIT_ORDER.isActive() ? -1 : 1)
                                * graph.getPricePerMwh(index)
                                * Limits.MAX_PLEDGES_PER_ROUND
                        + index))
                .sorted()
                .mapToInt(key -> Math.floorMod(-key, Limits.MAX_PLEDGES_PER_ROUND))
                .toArray();
    }

    private Selection trim(int[] order, int firstPosition, long stepLimit) {
        for (int offset = 0; offset < order.length; offset++) {
            int index = order[(firstPosition + offset) % order.length];
            long excessKw = called.getTotalKw() - terms.getCapKw();
            if (excessKw <= 0 || carrying.getStepCount() >= stepLimit) {
                break;
            }
            long kw = called.getCalledKw(index);
            if (kw == 0) {
                continue;
            }
            long divisibleKw = kw - graph.getMinKw(index);
            long reductionKw = excessKw > divisibleKw && canReduce(index, kw)
                    ? kw
                    : findLargestReduction(index, Math.min(excessKw, divisibleKw), stepLimit);
            if (reductionKw > 0) {
                carrying.reduceKw(index, reductionKw);
                called.reduceKw(index, reductionKw);
                commitChange();
            }
        }
        return new GraphSelection(graph, called.getMembers(), called::getCalledKw, called.getTotalKw());
    }

    /** A larger reduction never leaves a larger fixed point, so feasibility is monotone and bisection applies. */
    private long findLargestReduction(int index, long maxKw, long stepLimit) {
        long upperKw =
                carrying.getCalledKw(index) == 0 ? maxKw : Math.min(maxKw, carrying.getTotalKw() - terms.getTargetKw());
        if (upperKw <= 0 || canReduce(index, upperKw)) {
            return Math.max(upperKw, 0);
        }
        long feasibleKw = 0;
        while (upperKw - feasibleKw > 1 && carrying.getStepCount() < stepLimit) {
            long middleKw = (feasibleKw + upperKw) / 2;
            if (canReduce(index, middleKw)) {
                feasibleKw = middleKw;
            } else {
                upperKw = middleKw;
            }
        }
        return feasibleKw;
    }

    private boolean canReduce(int index, long kw) {
        carrying.reduceKw(index, kw);
        boolean meetsTarget = carrying.propagateWhileTotalAtLeast(terms.getTargetKw());
        carrying.rollBack();
        return meetsTarget;
    }

    private boolean tryRemovingThresholdsAboveCap() {
        carrying.falsifyThresholdsAbove(terms.getCapKw());
        called.falsifyThresholdsAbove(terms.getCapKw());
        commitChange();
        return carrying.getTotalKw() >= terms.getTargetKw();
    }

    private void commitChange() {
        called.propagate();
        carrying.propagate();
        carrying.setSavepoint();
    }
}
