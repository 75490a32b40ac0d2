package dev.troth.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.GreedyBaseline;
import dev.troth.core.day.Multipliers;
import dev.troth.core.day.Relaxation;
import dev.troth.core.day.Verdict;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.proto.IntervalShortfall;
import dev.troth.solver.DayBuilder.Pledge;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the verifier, the baseline and the solver with enumeration. {@code -Dtroth.day.count} sets the days. */
class DayOracleTest {
    private static final int DAY_COUNT = Integer.getInteger("troth.day.count", 2_000);
    private static final SolverOptions OPTIONS =
            SolverOptions.DEFAULT.withClock(() -> 0).withMaxSteps(150_000).withTargetGap(0);

    @Test
    void verifierAcceptsExactlyTheValidSelections() {
        for (int seed = 0; seed < DAY_COUNT; seed++) {
            assertThat(agreesWithVerifier(seed, null)).as("seed %d", seed).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(DayOracle.Rule.class)
    void comparisonFailsWithoutARule(DayOracle.Rule skippedRule) {
        assertThat(IntStream.range(0, 2_000).allMatch(seed -> agreesWithVerifier(seed, skippedRule)))
                .isFalse();
    }

    @Test
    void noMultipliersProveTooMuch() {
        for (int seed = 0; seed < DAY_COUNT; seed++) {
            DayBuilder day = RandomDays.generateDay(seed);
            DayVerifier verifier = day.buildVerifier();
            Optional<BigInteger> optimum = findOptimum(day, Pledge::isLive);
            var relaxation = new Relaxation(verifier.getDay(), verifier.copyLive());
            var random = new SplittableRandom(seed);
            for (int trial = 0; trial < 50 && optimum.isPresent(); trial++) {
                Multipliers multipliers = Multipliers.createZero(verifier.getDay(), random.nextInt(4));
                Arrays.setAll(multipliers.intervals(), _ -> random.nextInt(-10, 60));
                for (long[] prices : List.of(multipliers.zones(), multipliers.energies(), multipliers.links())) {
                    Arrays.setAll(prices, _ -> random.nextBoolean() ? 0 : random.nextInt(30));
                }
                assertThat(relaxation.minimize(multipliers))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(optimum.get().multiply(BigInteger.valueOf(multipliers.bidWeight())));
            }
        }
    }

    @Test
    void solverFindsOptimaAndItsProofsAreTrue() {
        int feasibleCount = 0;
        int solvedCount = 0;
        int optimalCount = 0;
        int tightCount = 0;
        int provedCount = 0;
        for (int seed = 0; seed < DAY_COUNT; seed++) {
            DayBuilder day = RandomDays.generateDay(seed);
            DayVerifier verifier = day.buildVerifier();
            Optional<BigInteger> optimum = findOptimum(day, Pledge::isCallable);
            feasibleCount += optimum.isPresent() ? 1 : 0;
            DayProposal proposal = DaySolver.solveDay(verifier, OPTIONS);
            if (proposal == null) {
                continue;
            }
            Verdict verdict = verifier.verifyProposal(proposal);
            assertThat(verdict)
                    .as("seed %d", seed)
                    .isInstanceOf(optimum.isPresent() ? Verdict.Valid.class : Verdict.Infeasible.class);
            if (verdict instanceof Verdict.Valid(DayResult result)) {
                checkResult(seed, day, Longs.toArray(proposal.getCalledKwList()), result);
                solvedCount++;
                optimalCount += result.getCost().equals(optimum.get().toString()) ? 1 : 0;
                tightCount += result.getCost().equals(result.getLowerBound()) ? 1 : 0;
            } else {
                provedCount++;
            }
        }
        System.out.printf(
                "%d feasible days: %d solved, %d optimal, %d proved optimal. %d infeasible days: %d proved.%n",
                feasibleCount, solvedCount, optimalCount, tightCount, DAY_COUNT - feasibleCount, provedCount);
        assertThat(feasibleCount).isBetween(DAY_COUNT / 4, DAY_COUNT * 3 / 4);
        assertThat(solvedCount).isGreaterThanOrEqualTo(feasibleCount * 998 / 1_000);
        assertThat(optimalCount).isGreaterThanOrEqualTo(feasibleCount * 99 / 100);
        assertThat(tightCount).isGreaterThanOrEqualTo(feasibleCount * 6 / 10);
        assertThat(provedCount).isGreaterThanOrEqualTo((DAY_COUNT - feasibleCount) * 9 / 10);
    }

    @Test
    void baselineIsValidOrAbsent() {
        int feasibleCount = 0;
        int foundCount = 0;
        for (int seed = 0; seed < DAY_COUNT; seed++) {
            DayBuilder day = RandomDays.generateDay(seed);
            long[] calledKw = GreedyBaseline.selectPledges(day.buildVerifier());
            feasibleCount += findOptimum(day, Pledge::isCallable).isPresent() ? 1 : 0;
            if (calledKw != null) {
                foundCount++;
                assertThat(new DayOracle(day, null).isValid(calledKw, Pledge::isCallable))
                        .as("seed %d", seed)
                        .isTrue();
            }
        }
        System.out.printf("The baseline solved %d of %d feasible days.%n", foundCount, feasibleCount);
        assertThat(foundCount).isGreaterThanOrEqualTo(feasibleCount * 8 / 10);
    }

    private static void checkResult(int seed, DayBuilder day, long[] calledKw, DayResult result) {
        var oracle = new DayOracle(day, null);
        assertThat(oracle.isValid(calledKw, Pledge::isCallable))
                .as("seed %d", seed)
                .isTrue();
        var bound = new BigInteger(result.getLowerBound());
        assertThat(bound)
                .as("seed %d", seed)
                .isLessThanOrEqualTo(findOptimum(day, Pledge::isLive).orElseThrow());
        assertThat(result.getCost()).isEqualTo(oracle.computeCost(calledKw).toString());
        assertThat(result.getGapSharesList().stream()
                        .map(share -> new BigInteger(share.getCost()))
                        .reduce(BigInteger.ZERO, BigInteger::add))
                .as("seed %d", seed)
                .isLessThanOrEqualTo(oracle.computeCost(calledKw).subtract(bound));
        assertThat(result.getShortfallsList())
                .isEqualTo(IntStream.range(0, day.intervals.getTargetKwCount())
                        .mapToObj(interval -> IntervalShortfall.newBuilder()
                                .setIntervalIndex(interval)
                                .setShortfallKw(oracle.computeShortfallKw(calledKw, interval))
                                .build())
                        .filter(shortfall -> shortfall.getShortfallKw() > 0)
                        .toList());
    }

    private static boolean agreesWithVerifier(int seed, DayOracle.Rule skippedRule) {
        DayBuilder day = RandomDays.generateDay(seed);
        DayVerifier verifier = day.buildVerifier();
        var oracle = new DayOracle(day, skippedRule);
        return oracle.listSelections().stream()
                .allMatch(calledKw -> oracle.isValid(calledKw, Pledge::isCallable)
                        ? verifier.findViolation(calledKw) == null
                                && verifier.computeCost(calledKw).equals(oracle.computeCost(calledKw))
                        : verifier.findViolation(calledKw) != null);
    }

    private static Optional<BigInteger> findOptimum(DayBuilder day, Predicate<Pledge> isCandidate) {
        var oracle = new DayOracle(day, null);
        return oracle.listSelections().stream()
                .filter(calledKw -> oracle.isValid(calledKw, isCandidate))
                .map(oracle::computeCost)
                .min(Comparator.naturalOrder());
    }
}
