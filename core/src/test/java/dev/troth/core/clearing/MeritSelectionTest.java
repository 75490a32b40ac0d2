package dev.troth.core.clearing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rounds that are too large for the enumeration of {@code MeritSelectorTest}. */
class MeritSelectionTest {
    enum ConditionKind {
        NONE,
        TARGET,
        TOTALS,
        SOME_NEIGHBORS,
        NEIGHBORS_AND_TOTALS
    }

    @ParameterizedTest
    @EnumSource
    void findsTheExactSelectionAmong300Pledges(ConditionKind kind) {
        for (long seed = 0; seed < 10; seed++) {
            var round = new LargeRound(seed, 300, kind);
            MeritSelection merit = round.createMeritSelection();

            BitSet called = merit.trimToCap(round.holding, merit.findCheapest()).getMembers();

            assertThat(merit.isLimited()).isFalse();
            assertThat(round.solver.getTotalKw(round.solver.solve(called))).isEqualTo(round.targetKw);
            Selection earlier = round.selectByVersion4();
            if (earlier.getTotalKw() == round.targetKw) {
                assertThat(round.findHighestPrice(called))
                        .isLessThanOrEqualTo(round.findHighestPrice(earlier.getMembers()));
            }
        }
    }

    /** Only the 150 pledges of 5,001 kW fit, so the table needs all 300 rows. */
    @Test
    void provesTheOnlySubsetOf300Pledges() {
        List<Candidate> pledges = TestPledges.listPledges(
                300,
                index -> TestPledges.offerKw(5_000 + index % 2)
                        .setPricePerMwh(index)
                        .setCondition(TestPledges.requireTotal(750_150)));
        BitSet all = TestPledges.selectAll(300);
        MeritSelection merit =
                TestPledges.compileCapped(pledges, 750_150, 750_150).createMeritSelection(all, List.of(), all, all);

        assertThat(merit.trimToCap(all, merit.findCheapest()).getMembers().stream())
                .hasSize(150)
                .allMatch(index -> index % 2 == 1);
        assertThat(merit.isLimited()).isFalse();
    }

    /** No subset has 750,151 kW, and the next total is that of all 150 pledges of 5,000 kW and one more. */
    @Test
    void provesTheSmallestTotalOf300Pledges() {
        List<Candidate> pledges = TestPledges.listPledges(
                300, index -> TestPledges.offerKw(5_000 + index % 2).setPricePerMwh(index));
        BitSet all = TestPledges.selectAll(300);
        MeritSelection merit =
                TestPledges.compileCapped(pledges, 750_151, 750_151).createMeritSelection(all, List.of(), all, all);

        assertThat(merit.trimToCap(all, merit.findCheapest()).getTotalKw()).isEqualTo(755_001);
        assertThat(merit.isLimited()).isFalse();
    }

    @Test
    void fitsTheCapWith30000Pledges() {
        var round = new LargeRound(1, 30_000, ConditionKind.SOME_NEIGHBORS);
        MeritSelection merit = round.createMeritSelection();

        BitSet called = merit.trimToCap(round.holding, merit.findCheapest()).getMembers();

        assertThat(round.solver.getTotalKw(round.solver.solve(called))).isEqualTo(round.targetKw);
        assertThat(round.findHighestPrice(called)).isLessThan(500);
    }

    @Test
    @EnabledIfSystemProperty(named = "troth.selection.measure", matches = "true")
    void printMissesAndTimes() {
        for (ConditionKind kind : ConditionKind.values()) {
            for (int pledgeCount : new int[] {30, 300, 3_000}) {
                printMissesAndTime(kind + " " + pledgeCount + " version 4", seed -> {
                    var round = new LargeRound(seed, pledgeCount, kind);
                    return round.selectByVersion4().getTotalKw() > round.targetKw;
                });
                printMissesAndTime(kind + " " + pledgeCount + " version 5", seed -> {
                    var round = new LargeRound(seed, pledgeCount, kind);
                    MeritSelection merit = round.createMeritSelection();
                    return !merit.fitsMaximum()
                            || merit.trimToCap(round.holding, merit.findCheapest())
                                            .getTotalKw()
                                    > round.targetKw
                            || merit.isLimited();
                });
            }
        }
    }

    private static void printMissesAndTime(String label, LongPredicate misses) {
        var micros = new LongSummaryStatistics();
        long missCount = LongStream.range(0, 40)
                .filter(seed -> {
                    long startNanos = System.nanoTime();
                    boolean isMiss = misses.test(seed);
                    micros.accept((System.nanoTime() - startNanos) / 1_000);
                    return isMiss;
                })
                .count();
        System.out.printf(
                "%s: %d missed or limited, %.0f ms, at most %d ms%n",
                label, missCount, micros.getAverage() / 1_000, micros.getMax() / 1_000);
    }

    /** Every third pledge belongs to a valid selection, whose total is both the target and {@code max_kw}. */
    private static final class LargeRound {
        final List<Candidate> pledges;
        final long targetKw;
        final Solver solver;
        final BitSet holding;

        LargeRound(long seed, int pledgeCount, ConditionKind kind) {
            var random = new SplittableRandom(seed);
            long[] amountsKw = random.longs(pledgeCount, 100, 50_000).toArray();
            targetKw = IntStream.range(0, pledgeCount / 3)
                    .mapToLong(index -> amountsKw[3 * index])
                    .sum();
            pledges = TestPledges.listPledges(pledgeCount, index -> {
                PledgeTerms.Builder terms =
                        TestPledges.offerKw(amountsKw[index]).setPricePerMwh(random.nextInt(1_000));
                boolean isPlanted = index % 3 == 0;
                int neighbor = isPlanted ? 3 * random.nextInt(pledgeCount / 3) : random.nextInt(pledgeCount);
                long thresholdKw = targetKw * random.nextInt(50, isPlanted ? 101 : 150) / 100;
                return switch (kind) {
                    case NONE -> terms;
                    case TARGET -> terms.setCondition(TestPledges.requireTotal(targetKw));
                    case TOTALS -> terms.setCondition(TestPledges.requireTotal(thresholdKw));
                    case SOME_NEIGHBORS ->
                        random.nextInt(10) < 3 ? terms.setCondition(TestPledges.requirePledge(neighbor)) : terms;
                    case NEIGHBORS_AND_TOTALS ->
                        terms.setCondition(
                                random.nextInt(3) == 0
                                        ? TestPledges.requireTotal(thresholdKw)
                                        : TestPledges.requirePledge(neighbor));
                };
            });
            solver = Solver.compile(
                    RoundTerms.newBuilder()
                            .setTargetKw(targetKw)
                            .setCapKw(targetKw)
                            .setMaxKw(targetKw)
                            .build(),
                    Rules.NEWEST,
                    pledges);
            holding = solver.solve(TestPledges.selectAll(pledgeCount));
        }

        MeritSelection createMeritSelection() {
            return solver.createMeritSelection(holding, List.of(), holding, holding);
        }

        Selection selectByVersion4() {
            return solver.select(holding, holding, Rules.VERSION_4);
        }

        long findHighestPrice(BitSet members) {
            return members.stream()
                    .mapToLong(index -> pledges.get(index).terms().getPricePerMwh())
                    .max()
                    .orElseThrow();
        }
    }
}
