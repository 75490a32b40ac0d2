package dev.troth.solver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.GreedyBaseline;
import dev.troth.core.day.Verdict;
import dev.troth.proto.Condition;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.solver.DayBuilder.Pledge;
import dev.troth.solver.GridDays.Scenario;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DaySolverTest {
    static final SolverOptions OPTIONS =
            SolverOptions.DEFAULT.withClock(() -> 0).withMaxSteps(30_000_000);

    static long[] solveAmounts(DayBuilder day) {
        DayVerifier verifier = day.buildVerifier();
        DayProposal proposal = DaySolver.solveDay(verifier, OPTIONS);
        assertThat(verifier.verifyProposal(proposal)).isInstanceOf(Verdict.Valid.class);
        return Longs.toArray(proposal.getCalledKwList());
    }

    static DayResult solveResult(DayVerifier verifier, SolverOptions options) {
        return ((Verdict.Valid) verifier.verifyProposal(DaySolver.solveDay(verifier, options))).result();
    }

    static double computeGap(DayResult result) {
        double cost = Double.parseDouble(result.getCost());
        return (cost - Double.parseDouble(result.getLowerBound())) / Math.abs(cost);
    }

    /** A round for each quarter would call the factory in the quarters 1, 2 and 4. */
    @Test
    void factoryRunsOneWholeHour() {
        var day = new DayBuilder(10_000, 10_000, 10_000, 10_000, 10_000, 10_000);
        for (int start = 0; start < 3; start++) {
            day.addPledge("a:factory", start, start + 4, 10_000, 50).setGroup(1, 0);
        }
        long[] plantPrices = {90, 90, 30, 90, 40, 40};
        for (int interval = 0; interval < 6; interval++) {
            day.addPledge("b:plant", interval, interval + 1, 10_000, plantPrices[interval])
                    .setMinKw(1);
        }
        assertThat(solveAmounts(day)).containsExactly(10_000, 0, 0, 0, 0, 0, 0, 10_000, 10_000);
    }

    @Test
    void batteryTakesItsTwoMostValuableHours() {
        var day = new DayBuilder();
        day.intervals.setDurationMillis(3_600_000);
        for (int hour = 0; hour < 8; hour++) {
            day.intervals.addTargetKw(10_000);
            day.addPledge("a:battery", hour, hour + 1, 10_000, 10).setGroup(2, 0);
        }
        long[] plantPrices = {20, 25, 40, 90, 50, 60, 95, 30};
        for (int hour = 0; hour < 8; hour++) {
            day.addPledge("b:plant", hour, hour + 1, 10_000, plantPrices[hour]).setMinKw(1);
        }
        assertThat(solveAmounts(day)).startsWith(0, 0, 0, 10_000, 0, 0, 10_000, 0);
    }

    /** Base load covers 300 MW. The evening's 200 MW above that take exactly the 800 MWh of the 40 batteries. */
    @Test
    void batteriesKeepTheirEnergyForTheEveningPeak() {
        var day = new DayBuilder();
        for (int quarter = 0; quarter < 96; quarter++) {
            day.intervals.addTargetKw(quarter >= 68 && quarter < 84 ? 500_000 : 300_000);
            day.addPledge("a:base", quarter, quarter + 1, 300_000, 40).setMinKw(1);
            day.addPledge("a:peaker", quarter, quarter + 1, 300_000, 400).setMinKw(1);
        }
        for (int battery = 0; battery < 40; battery++) {
            for (int hour = 0; hour < 24; hour++) {
                day.addPledge("b:battery" + battery, 4 * hour, 4 * hour + 4, 10_000, 10)
                        .setGroup(0, 20_000);
            }
        }
        DayResult result = solveResult(day.buildVerifier(), OPTIONS);
        assertThat(result.getCost()).isEqualTo(Long.toString(96 * 300_000L * 40 + 16 * 200_000L * 10));
        assertThat(computeGap(result)).isLessThan(0.001);
    }

    @Test
    void twoPlantsDoNotOverloadTheirLine() {
        var day = new DayBuilder(80_000);
        day.addLineLimit("valley", "a:line");
        day.addPledge("a:line", 0, 1, 50_000, 0).setProduct("line");
        for (int plant = 0; plant < 2; plant++) {
            day.addPledge("b:plant" + plant, 0, 1, 40_000, 10 + plant)
                    .setZones("valley")
                    .setCondition(
                            Condition.newBuilder().setRequiresResource("a:line").setMinKw(40_000));
        }
        DayVerifier verifier = day.buildVerifier();
        assertThat(verifier.findViolation(new long[] {50_000, 40_000, 40_000}))
                .isEqualTo("interval 0 exceeds zone_limits[0] by 30000 kW");
        assertThat(verifier.verifyProposal(DaySolver.solveDay(verifier, OPTIONS)))
                .isEqualTo(new Verdict.Infeasible());

        day.addPledge("c:remote", 0, 1, 40_000, 90);
        assertThat(solveAmounts(day)).containsExactly(50_000, 40_000, 0, 40_000);
    }

    @Test
    void callsAChainOfTenThousandLinks() {
        var day = new DayBuilder(1_000, 0);
        day.addPledge("a:dear", 0, 1, 1_000, 1_000);
        Pledge previous = day.addPledge("b:cheap", 0, 1, 1_000, 1);
        for (int link = 0; link < 10_000; link++) {
            Pledge next = day.addPledge("b:support" + link, 1, 2, 1, 1);
            previous.requirePledge(next);
            previous = next;
        }
        assertThat(solveResult(day.buildVerifier(), OPTIONS).getCost()).isEqualTo("11000");
        assertThat(GreedyBaseline.selectPledges(day.buildVerifier())).startsWith(0, 1_000, 1);
    }

    @Test
    void solvesAtTheLimitsOfAmountsAndPrices() {
        var day = new DayBuilder();
        IntStream.range(0, 1_000).forEach(_ -> day.intervals.addTargetKw(2_500_000_000L));
        for (long price : new long[] {-1_000_000_000_000L, 900_000_000_000L, 950_000_000_000L, 1_000_000_000_000L}) {
            day.addPledge("a:plant" + price, 0, 1_000, 1_000_000_000, price).setMinKw(1);
        }
        assertThat(solveResult(day.buildVerifier(), OPTIONS.withTargetGap(0)).getCost())
                .isEqualTo("375" + "0".repeat(21));
    }

    @Test
    void emptyDayIsSolvedOrProvedInfeasible() {
        assertThat(solveAmounts(new DayBuilder(0, 0))).isEmpty();
        DayVerifier verifier = new DayBuilder(0, 1).buildVerifier();
        assertThat(verifier.verifyProposal(DaySolver.solveDay(verifier, OPTIONS)))
                .isEqualTo(new Verdict.Infeasible());
    }

    @ParameterizedTest
    @EnumSource(value = Scenario.class, names = "INFEASIBLE", mode = EnumSource.Mode.EXCLUDE)
    void solvesFourHundredResourcesWithASmallBudget(Scenario scenario) {
        DayVerifier verifier = GridDays.generateDay(scenario, 400, 92, 1).buildVerifier();
        assertThat(computeGap(solveResult(verifier, OPTIONS))).isLessThan(0.03);
    }

    @Test
    void provesThatAGridDayIsInfeasible() {
        DayVerifier verifier =
                GridDays.generateDay(Scenario.INFEASIBLE, 400, 100, 1).buildVerifier();
        assertThat(verifier.verifyProposal(DaySolver.solveDay(verifier, OPTIONS)))
                .isEqualTo(new Verdict.Infeasible());
    }

    @Test
    void resultIsAFunctionOfTheOptionsWithAConstantClock() {
        DayVerifier verifier = GridDays.generateDay(Scenario.BLOCKS, 40, 96, 1).buildVerifier();
        SolverOptions options = OPTIONS.withMaxSteps(3_000_000);
        assertThat(DaySolver.solveDay(verifier, options)).isNotNull().isEqualTo(DaySolver.solveDay(verifier, options));
    }

    @Test
    void fitsItsPhasesIntoTheTimeout() {
        DayVerifier verifier = GridDays.generateDay(Scenario.TIGHT, 40, 96, 1).buildVerifier();
        var nanos = new AtomicLong();
        SolverOptions options = OPTIONS.withMaxSteps(Long.MAX_VALUE)
                .withTargetGap(0)
                .withTimeout(Duration.ofSeconds(2))
                .withClock(() -> nanos.addAndGet(1_000_000));
        assertThat(computeGap(solveResult(verifier, options))).isLessThan(0.02);
        assertThat(nanos.get()).isBetween(1_500_000_000L, 2_050_000_000L);
    }

    @Test
    void returnsASelectionAfterAPauseBeyondTheTimeout() {
        DayVerifier verifier = GridDays.generateDay(Scenario.AMPLE, 400, 96, 1).buildVerifier();
        var readCount = new AtomicLong();
        SolverOptions options = OPTIONS.withClock(() -> readCount.incrementAndGet() < 20 ? 0 : 60_000_000_000L);
        assertThat(verifier.verifyProposal(DaySolver.solveDay(verifier, options)))
                .isInstanceOf(Verdict.Valid.class);
    }

    @Test
    void stopsSoonAfterACancellation() {
        DayVerifier verifier = GridDays.generateDay(Scenario.BLOCKS, 40, 96, 1).buildVerifier();
        for (long pollLimit : new long[] {0, 100, 5_000}) {
            var pollCount = new AtomicLong();
            DayProposal proposal = DaySolver.solveDay(
                    verifier, OPTIONS.withCancellation(() -> pollCount.incrementAndGet() > pollLimit));
            assertThat(pollCount.get()).isBetween(pollLimit, pollLimit + 10);
            assertThat(proposal == null || verifier.verifyProposal(proposal) instanceof Verdict.Valid)
                    .isTrue();
        }
    }
}
