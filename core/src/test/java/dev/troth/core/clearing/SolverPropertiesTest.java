package dev.troth.core.clearing;

import static dev.troth.core.clearing.TestPledges.compileCapped;
import static dev.troth.core.clearing.TestPledges.formatId;
import static dev.troth.core.clearing.TestPledges.selectAll;
import static net.jqwik.api.Arbitraries.integers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionThreshold;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.ZoneTotal;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.Tuple;
import net.jqwik.api.constraints.IntRange;

class SolverPropertiesTest {
    private static final int MAX_PLEDGE_COUNT = 8;

    @Property(tries = 3_000, seed = "1")
    void solvesAsBruteForceDoes(
            @ForAll("generateRounds") List<Candidate> pledges, @ForAll("generateAbsentees") List<Integer> absentees) {
        checkSolution(Rules.VERSION_1, pledges, absentees);
    }

    @Property(tries = 3_000, seed = "4")
    void solvesAmountsAsBruteForceDoes(
            @ForAll("generateRoundsWithAmounts") List<Candidate> pledges,
            @ForAll("generateAbsentees") List<Integer> absentees) {
        checkSolution(Rules.VERSION_2, pledges, absentees);
    }

    private static void checkSolution(Rules rules, List<Candidate> pledges, List<Integer> absentees) {
        BitSet candidates = selectAllExcept(pledges, absentees);
        Solver solver = Solver.compile(RoundTerms.getDefaultInstance(), rules, pledges);
        var oracle = new BruteForce(pledges, rules, /* capped= */ false);

        BitSet members = solver.solve(candidates);

        assertThat(members).isEqualTo(oracle.solve(candidates));
        assertThat(solver.getTotalKw(members)).isEqualTo(oracle.getTotalKw(members));
        assertThat(candidates).isEqualTo(selectAllExcept(pledges, absentees));
        Explainer explainer = solver.createExplainer(members);
        candidates.stream()
                .forEach(index ->
                        assertThat(explainer.explainUnmet(index).isEmpty()).isEqualTo(members.get(index)));
    }

    @Property(tries = 3_000, seed = "2")
    void keepsEveryConditionAndTheTargetUnderACap(
            @ForAll("generateRounds") List<Candidate> pledges,
            @ForAll("generateAbsentees") List<Integer> unconfirmed,
            @ForAll @IntRange(min = 1, max = 100) int targetPercent,
            @ForAll @IntRange(max = 5) int capMarginKw) {
        checkSelection(Rules.VERSION_1, pledges, unconfirmed, targetPercent, capMarginKw);
    }

    @Property(tries = 3_000, seed = "5")
    void keepsEveryRequiredAmountUnderACap(
            @ForAll("generateRoundsWithAmounts") List<Candidate> pledges,
            @ForAll("generateAbsentees") List<Integer> unconfirmed,
            @ForAll @IntRange(min = 1, max = 100) int targetPercent,
            @ForAll @IntRange(max = 5) int capMarginKw) {
        checkSelection(Rules.NEWEST, pledges, unconfirmed, targetPercent, capMarginKw);
    }

    private static void checkSelection(
            Rules rules, List<Candidate> pledges, List<Integer> unconfirmed, int targetPercent, int capMarginKw) {
        var oracle = new BruteForce(pledges, rules, /* capped= */ true);
        BitSet confirmed = selectAllExcept(pledges, unconfirmed);
        BitSet finalSet = oracle.solve(selectAll(pledges.size()));
        long targetKw = oracle.getTotalKw(oracle.solve(confirmed)) * targetPercent / 100;
        if (targetKw == 0) {
            return;
        }

        RoundTerms round = RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setCapKw(targetKw + capMarginKw)
                .build();
        Selection selection = Solver.compile(round, rules, pledges).select(finalSet, confirmed, rules);

        var atCalledAmounts = new BruteForce(pledges, rules, /* capped= */ true, selection::getCalledKw);
        BitSet members = selection.getMembers();
        assertThat(atCalledAmounts.isConsistent(members)).isTrue();
        assertThat(selection.getTotalKw()).isEqualTo(atCalledAmounts.getTotalKw(members));
        members.stream().forEach(index -> {
            PledgeTerms terms = pledges.get(index).terms();
            assertThat(finalSet.get(index)).isTrue();
            assertThat(selection.getCalledKw(index)).isBetween(terms.getMinKw(), terms.getKw());
        });
        members.and(confirmed);
        BitSet carrying = atCalledAmounts.solve(members);
        assertThat(selection.solve(confirmed)).isEqualTo(carrying);
        assertThat(atCalledAmounts.getTotalKw(carrying)).isGreaterThanOrEqualTo(targetKw);
    }

    @Property(tries = 500, seed = "3")
    void fillsTheCapInMeritOrderWhenPledgesAreFullyDivisible(
            @ForAll("generateRounds") List<Candidate> generated, @ForAll @IntRange(min = 1, max = 30) int capKw) {
        List<Candidate> pledges = TestPledges.listPledges(
                generated.size(),
                index -> generated.get(index).terms().toBuilder()
                        .clearCondition()
                        .setMinKw(1));
        BitSet all = selectAll(pledges.size());

        Selection selection = compileCapped(pledges, capKw, capKw).select(all, all, Rules.NEWEST);

        long remainingKw = capKw;
        List<Integer> cheapestFirst = all.stream()
                .boxed()
                .sorted(Comparator.comparingLong(
                        index -> pledges.get(index).terms().getPricePerMwh()))
                .toList();
        for (int index : cheapestFirst) {
            long expectedKw = Math.min(remainingKw, pledges.get(index).terms().getKw());
            assertThat(selection.getCalledKw(index)).isEqualTo(expectedKw);
            remainingKw -= expectedKw;
        }
    }

    @Provide
    Arbitrary<List<Integer>> generateAbsentees() {
        return integers().between(0, MAX_PLEDGE_COUNT - 1).list().ofMaxSize(3);
    }

    @Provide
    Arbitrary<List<Candidate>> generateRounds() {
        record Draft(PledgeTerms terms, String product, String zone, boolean replacesPrevious) {}
        return Combinators.combine(
                        generateTerms(),
                        Arbitraries.frequency(Tuple.of(5, "shed"), Tuple.of(1, "line")),
                        Arbitraries.of("north", "south"),
                        integers().between(0, 7).map(value -> value == 7))
                .as(Draft::new)
                .list()
                .ofMinSize(3)
                .ofMaxSize(MAX_PLEDGE_COUNT)
                .map(drafts -> IntStream.range(0, drafts.size())
                        .mapToObj(index -> {
                            Draft draft = drafts.get(index);
                            String replaces = draft.replacesPrevious() && index > 0 ? formatId(index - 1) : "";
                            PledgeTerms terms = draft.terms().toBuilder()
                                    .setReplaces(replaces)
                                    .build();
                            return new Candidate(formatId(index), terms, draft.product(), draft.zone());
                        })
                        .toList());
    }

    @Provide
    Arbitrary<List<Candidate>> generateRoundsWithAmounts() {
        return Combinators.combine(generateRounds(), Arbitraries.longs()).as((pledges, seed) -> {
            SplittableRandom random = new SplittableRandom(seed);
            return pledges.stream()
                    .map(pledge -> {
                        PledgeTerms.Builder terms = pledge.terms().toBuilder();
                        if (terms.hasCondition()) {
                            addAmounts(terms.getConditionBuilder(), random);
                        }
                        return new Candidate(pledge.id(), terms.build(), pledge.product(), pledge.zone());
                    })
                    .toList();
        });
    }

    private static void addAmounts(Condition.Builder condition, SplittableRandom random) {
        Consumer<Condition.Builder> visitChild = child -> addAmounts(child, random);
        switch (condition.getKindCase()) {
            case REQUIRES_PLEDGE, REQUIRES_RESOURCE ->
                condition.setMinKw(random.nextBoolean() ? 0 : random.nextInt(1, 10));
            case ALL_OF ->
                condition.getAllOfBuilder().getConditionsBuilderList().forEach(visitChild);
            case ANY_OF ->
                condition.getAnyOfBuilder().getConditionsBuilderList().forEach(visitChild);
            case AT_LEAST ->
                condition.getAtLeastBuilder().getConditionsBuilderList().forEach(visitChild);
            default -> {}
        }
    }

    private static Arbitrary<PledgeTerms> generateTerms() {
        return Combinators.combine(
                        integers().between(1, 9),
                        integers().between(1, 9),
                        integers().between(-2, 3),
                        generateResource(),
                        generateCondition(2).optional(0.7))
                .as((kw, minKw, price, resource, condition) -> {
                    PledgeTerms.Builder terms = TestPledges.offerKw(kw)
                            .setMinKw(Math.min(kw, minKw))
                            .setPricePerMwh(price)
                            .setResource(resource);
                    condition.ifPresent(terms::setCondition);
                    return terms.build();
                });
    }

    private static Arbitrary<String> generateResource() {
        return integers().between(0, 4).map(number -> "org:r" + number);
    }

    private static Arbitrary<Condition> generateCondition(int depth) {
        Arbitrary<Condition> leaf = Arbitraries.oneOf(List.of(
                integers().between(1, 25).map(TestPledges::requireTotal),
                integers().between(0, MAX_PLEDGE_COUNT).map(TestPledges::requirePledge),
                integers()
                        .between(1, 4)
                        .map(count -> Condition.newBuilder()
                                .setParticipantsAtLeast(count)
                                .build()),
                generateResource()
                        .map(id ->
                                Condition.newBuilder().setRequiresResource(id).build()),
                Combinators.combine(Arbitraries.of("north", "south"), integers().between(1, 12))
                        .as((zone, kw) -> Condition.newBuilder()
                                .setZoneTotalAtLeast(
                                        ZoneTotal.newBuilder().setZone(zone).setKw(kw))
                                .build())));
        if (depth == 0) {
            return leaf;
        }
        Arbitrary<List<Condition>> children =
                generateCondition(depth - 1).list().ofMinSize(1).ofMaxSize(3);
        return Arbitraries.oneOf(List.of(
                leaf,
                children.map(TestPledges::requireAll),
                children.map(TestPledges::requireAny),
                children.map(list -> Condition.newBuilder()
                        .setAtLeast(ConditionThreshold.newBuilder()
                                .setCount(Math.min(2, list.size()))
                                .addAllConditions(list))
                        .build())));
    }

    private static BitSet selectAllExcept(List<Candidate> pledges, List<Integer> indexes) {
        BitSet selected = selectAll(pledges.size());
        indexes.forEach(selected::clear);
        return selected;
    }
}
