package dev.troth.core.clearing;

import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Defaults;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Evaluates the conditions of one round. Immutable; only an explainer reads the list given to {@link #compile} again.
 * Sets of pledges are bit sets of indexes into that list, and no method changes or retains one.
 */
public final class Solver {
    private final RoundTerms terms;
    private final ConditionGraph graph;

    private Solver(RoundTerms terms, ConditionGraph graph) {
        this.terms = terms;
        this.graph = graph;
    }

    /** Compiles {@code pledges}: every accepted pledge in order of acceptance, including withdrawn and replaced ones. The solver retains the list, which may decode its elements on demand. */
    public static Solver compile(RoundTerms terms, Rules rules, List<Candidate> pledges) {
        RoundTerms canonical = Defaults.apply(terms);
        return new Solver(canonical, new ConditionGraph(canonical, rules, pledges));
    }

    /** Equals {@link #compile} for a round without a cap in which no pledge has a condition, and needs only amounts. */
    public static Solver compileUnconditional(
            RoundTerms terms, int pledgeCount, IntToLongFunction pledgedKw, IntPredicate addsToTotal) {
        return new Solver(terms, new ConditionGraph(pledgeCount, pledgedKw, addsToTotal));
    }

    /** Returns the largest subset of {@code candidates} that satisfies all its members' conditions, whatever the target. */
    public BitSet solve(BitSet candidates) {
        if (!graph.hasConditions()) {
            return (BitSet) candidates.clone();
        }
        var fixedPoint = new FixedPoint(graph, candidates, graph::getPledgedKw);
        fixedPoint.propagate();
        return fixedPoint.getMembers();
    }

    /**
     * Searches for a maximal subset of {@code candidates} whose conditions hold, in which each of {@code groups} fits at
     * its pledged kW, and whose {@code carrying} members meet {@code targetKw} without the others.
     *
     * @param preferredOrder the pledges of {@code groups}
     */
    public PackingSearch.Result findPacking(
            BitSet candidates, BitSet carrying, long targetKw, List<PackingSearch.Group> groups, int[] preferredOrder) {
        var state = new PackingState(graph, targetKw, candidates, carrying, groups, graph::getPledgedKw);
        return new PackingSearch(graph, state, _ -> true).search(preferredOrder);
    }

    /**
     * Returns the cap rule of version 5. Requires a round with a cap.
     *
     * @param candidates a result of {@link #solve}
     * @param groups the subsets of {@code candidates} that exceed their limits, each with the cheapest first
     * @param packed a subset of {@code candidates} that fits {@code groups}, and whose confirmed members meet the target
     * @param confirmed the pledges that may carry the target
     */
    public MeritSelection createMeritSelection(
            BitSet candidates, List<PackingSearch.Group> groups, BitSet packed, BitSet confirmed) {
        return new MeritSelection(graph, terms, candidates, groups, packed, confirmed);
    }

    /** Returns a solver for the same pledges whose cap rule aims at {@code capKw}. */
    public Solver withCap(long capKw) {
        return new Solver(terms.toBuilder().setCapKw(capKw).build(), graph);
    }

    /** Returns a solver that retains no pledge's terms and no name. It serves only a round that is decided. */
    public Solver dropTerms() {
        return new Solver(terms, new ConditionGraph(graph));
    }

    /** Requires a round with a cap. */
    public StandbyOrder createStandbyOrder() {
        return new StandbyOrder(graph);
    }

    /** Requires a round with a cap. */
    public StandbySelection createStandbySelection(
            Selection committed, BitSet live, BitSet expected, List<BitSet> silentOwnerPledges) {
        return new StandbySelection(graph, terms, committed, live, expected, silentOwnerPledges);
    }

    /** Returns the pledged kW of the {@code members} whose product is the round's. */
    public long getTotalKw(BitSet members) {
        long totalKw = 0;
        for (int index = members.nextSetBit(0); index >= 0; index = members.nextSetBit(index + 1)) {
            totalKw += getCountedKw(index);
        }
        return totalKw;
    }

    /** Returns the number of pledges and condition nodes, to which the cost of {@link #solve} is proportional. */
    public long getSize() {
        return graph.getSize();
    }

    public long getPledgedKw(int index) {
        return graph.getPledgedKw(index);
    }

    /** Returns the pledged kW of one pledge, or 0 if its product is not the round's. */
    public long getCountedKw(int index) {
        return graph.addsToTotal(index) ? graph.getPledgedKw(index) : 0;
    }

    /** Takes linear time, so create one explainer for all the pledges that are missing from {@code members}. */
    public Explainer createExplainer(BitSet members) {
        return new Explainer(graph, members);
    }

    /** Returns the selection of a decided round. {@code calledKw} is 0 for a pledge that is not committed. */
    public Selection restoreSelection(int pledgeCount, IntToLongFunction calledKw) {
        BitSet members = new BitSet(pledgeCount);
        long totalKw = 0;
        for (int index = 0; index < pledgeCount; index++) {
            long kw = calledKw.applyAsLong(index);
            members.set(index, kw > 0);
            totalKw += graph.addsToTotal(index) ? kw : 0;
        }
        return new GraphSelection(graph, members, calledKw, totalKw);
    }

    /**
     * Chooses the pledges that take effect, by the cap rule up to version 4. Without a cap, that is all of {@code finalSet} at full kW.
     *
     * @param finalSet a result of {@link #solve}
     * @param confirmed the pledges that may carry the target; if they meet it before the selection, they do after it
     */
    public Selection select(BitSet finalSet, BitSet confirmed, Rules blockRules) {
        return terms.getCapKw() == 0 || getTotalKw(finalSet) <= terms.getCapKw()
                ? selectAll(finalSet)
                : MeritOrder.select(graph, terms, finalSet, confirmed, blockRules);
    }

    /** Calls all of {@code finalSet}, a result of {@link #solve}, at full kW. */
    public Selection selectAll(BitSet finalSet) {
        return new GraphSelection(graph, (BitSet) finalSet.clone(), graph::getPledgedKw, getTotalKw(finalSet));
    }
}
