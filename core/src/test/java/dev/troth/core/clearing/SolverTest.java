package dev.troth.core.clearing;

import static dev.troth.core.clearing.TestPledges.compileCapped;
import static dev.troth.core.clearing.TestPledges.formatId;
import static dev.troth.core.clearing.TestPledges.listPledges;
import static dev.troth.core.clearing.TestPledges.offerKw;
import static dev.troth.core.clearing.TestPledges.requireAll;
import static dev.troth.core.clearing.TestPledges.requirePledge;
import static dev.troth.core.clearing.TestPledges.requireTotal;
import static dev.troth.core.clearing.TestPledges.selectAll;
import static dev.troth.core.clearing.TestPledges.selectIndexes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SolverTest {
    @Test
    void holdsACycleTogetherAndDropsItTogether() {
        Solver solver = compile(listPledges(
                offerKw(10).setCondition(requirePledge(1)), offerKw(20).setCondition(requirePledge(0)), offerKw(5)));

        assertThat(solver.solve(selectAll(3))).isEqualTo(selectAll(3));
        assertThat(solver.solve(selectIndexes(0, 2))).isEqualTo(selectIndexes(2));
    }

    @Test
    void followsAReferenceThroughTwoReplacements() {
        Solver solver = compile(listPledges(
                offerKw(10),
                offerKw(20).setCondition(requirePledge(0)),
                offerKw(11).setReplaces(formatId(0)),
                offerKw(12).setReplaces(formatId(2))));

        assertThat(solver.solve(selectIndexes(1, 3))).isEqualTo(selectIndexes(1, 3));
        assertThat(solver.solve(selectIndexes(1))).isEqualTo(new BitSet());
    }

    @Test
    void explainsTheFirstFalseLeafWithThePledgeItselfCounted() {
        Solver solver = compile(listPledges(
                offerKw(30),
                offerKw(40).setCondition(requireAll(List.of(requirePledge(0), requireTotal(100)))),
                offerKw(5).setCondition(requirePledge(1))));

        Explainer explainer = solver.createExplainer(solver.solve(selectAll(3)));

        assertThat(explainer.explainUnmet(1)).isEqualTo("total_at_least_kw: 70 of 100 kW");
        assertThat(explainer.explainUnmet(2)).isEqualTo("requires_pledge: org:p1 does not hold");
    }

    @Test
    void removesALongChainInLinearSteps() {
        int count = 100_000;
        var graph = new ConditionGraph(
                RoundTerms.newBuilder().setProduct("shed").build(),
                Rules.VERSION_1,
                listPledges(count, index -> offerKw(1).setCondition(requirePledge(index + 1))));
        var fixedPoint = new FixedPoint(graph, selectAll(count), graph::getPledgedKw);

        fixedPoint.propagate();

        assertThat(fixedPoint.getMembers().isEmpty()).isTrue();
        assertThat(fixedPoint.getStepCount()).isEqualTo(2L * count);
    }

    @Test
    void sumsTheLargestRoundExactly() {
        int count = Limits.MAX_PLEDGES_PER_ROUND;
        long totalKw = Math.multiplyExact(count, Limits.MAX_PLEDGE_KW);
        PledgeTerms.Builder terms = offerKw(Limits.MAX_PLEDGE_KW).setCondition(requireTotal(totalKw));
        Solver solver = compile(listPledges(count, _ -> terms));

        assertThat(solver.getTotalKw(solver.solve(selectAll(count)))).isEqualTo(totalKw);
        assertThat(solver.solve(selectAll(count - 1)).isEmpty()).isTrue();
    }

    @Test
    void callsEveryPledgeWithoutACap() {
        List<Candidate> pledges = listPledges(offerKw(70).setMinKw(1), offerKw(80));

        assertThat(selectAmounts(pledges, 10, 0, selectAll(2))).containsExactly(70, 80);
    }

    @Test
    void releasesTheMostExpensivePledgeAndDividesTheMarginalOne() {
        List<Candidate> pledges = listPledges(
                offerKw(50).setPricePerMwh(90),
                offerKw(60).setPricePerMwh(-5),
                offerKw(70).setPricePerMwh(30).setMinKw(10));

        assertThat(selectAmounts(pledges, 100, 100, selectAll(3))).containsExactly(0, 60, 40);
    }

    @Test
    void keepsAnExpensivePledgeThatTheTargetDependsOn() {
        List<Candidate> pledges = listPledges(
                offerKw(10).setPricePerMwh(90),
                offerKw(90).setCondition(requirePledge(0)),
                offerKw(20).setPricePerMwh(5));

        assertThat(selectAmounts(pledges, 100, 100, selectAll(3))).containsExactly(10, 90, 0);
    }

    @Test
    void doesNotReplaceConfirmedCapacityWithCheaperUnconfirmedCapacity() {
        List<Candidate> pledges = listPledges(offerKw(100).setPricePerMwh(90), offerKw(100));

        assertThat(selectAmounts(pledges, 100, 100, selectIndexes(0))).containsExactly(100, 0);
    }

    @Test
    void exceedsTheCapByTheLeastThatAConditionNeeds() {
        List<Candidate> pledges = listPledges(offerKw(1_000).setMinKw(1).setCondition(requireTotal(437)));

        assertThat(selectAmounts(pledges, 100, 120, selectAll(1))).containsExactly(437);
    }

    @Test
    void releasesACheapPledgeThatNeedsATotalAboveTheCap() {
        List<Candidate> pledges = listPledges(
                offerKw(100).setCondition(requireTotal(150)),
                offerKw(60).setPricePerMwh(1),
                offerKw(60).setPricePerMwh(2));

        assertThat(selectAmounts(pledges, 100, 120, selectAll(3))).containsExactly(0, 60, 60);
    }

    @Test
    void departsFromTheMeritOrderWhenOnlyThatFitsTheCap() {
        List<Candidate> pledges = listPledges(
                offerKw(70), offerKw(60).setPricePerMwh(1), offerKw(40).setPricePerMwh(2));

        assertThat(selectAmounts(pledges, 100, 105, selectAll(3))).containsExactly(0, 60, 40);
    }

    @Test
    void stopsAtTheStepLimitWithAValidSelection() {
        // Each trial in the ring removes all of it and fails, so the cheapest pledge, which could go, is never tried.
        int ringSize = 20_000;
        List<Candidate> pledges = listPledges(
                ringSize + 1,
                index -> index == ringSize
                        ? offerKw(1).setPricePerMwh(-1)
                        : offerKw(1).setCondition(requirePledge((index + 1) % ringSize)));

        assertThat(selectAmounts(pledges, 10, 10, selectAll(ringSize + 1))).containsOnly(1);
    }

    private static Solver compile(List<Candidate> pledges) {
        return Solver.compile(RoundTerms.getDefaultInstance(), Rules.VERSION_1, pledges);
    }

    /** Also asserts that every rules version selects the same amounts. */
    private static long[] selectAmounts(List<Candidate> pledges, long targetKw, long capKw, BitSet confirmed) {
        long[] amounts = selectAmounts(pledges, targetKw, capKw, confirmed, Rules.NEWEST);
        assertThat(Rules.values())
                .allSatisfy(rules -> assertThat(selectAmounts(pledges, targetKw, capKw, confirmed, rules))
                        .isEqualTo(amounts));
        return amounts;
    }

    private static long[] selectAmounts(
            List<Candidate> pledges, long targetKw, long capKw, BitSet confirmed, Rules blockRules) {
        Selection selection =
                compileCapped(pledges, targetKw, capKw).select(selectAll(pledges.size()), confirmed, blockRules);
        return IntStream.range(0, pledges.size())
                .mapToLong(selection::getCalledKw)
                .toArray();
    }
}
