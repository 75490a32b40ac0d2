package dev.troth.testkit.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.troth.testkit.fault.Fault;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadsTest {
    private static final Duration DURATION = Duration.ofSeconds(10);

    @Test
    void theSeedDeterminesTheWorkload() {
        Workload workload = Workloads.createSteady(createTraffic(500, true, 1), DURATION);

        assertThat(Workloads.createSteady(createTraffic(500, true, 1), DURATION))
                .isEqualTo(workload);
        assertThat(Workloads.createSteady(createTraffic(500, true, 2), DURATION))
                .isNotEqualTo(workload);
    }

    @Test
    void steadyTrafficHasTheRequestedRateAndAZipfSkew() {
        Workload workload = Workloads.createSteady(createTraffic(10_000, false, 1), DURATION);
        List<PlannedPledge> measured = selectMeasured(workload);

        assertThat(workload.pledges()).isSortedAccordingTo(Comparator.comparingLong(PlannedPledge::sendNanos));
        assertThat(measured.size()).isCloseTo(100_000, withinPercentage(1));
        double busiestShare = measured.stream()
                        .filter(pledge -> workload.getOrganizationIndex(pledge) == 0)
                        .count()
                / (double) measured.size();
        assertThat(busiestShare).isCloseTo(1 / (1 + 1 / 2.0 + 1 / 3.0 + 1 / 4.0), within(0.01));
    }

    @Test
    void aStampedeStartsAfterTheWarmUpRoundsHaveClosed() {
        Workload workload = Workloads.createStampede(createTraffic(500, false, 1), 3_000, 20);
        int stampedeIndex = workload.rounds().size() - 1;

        assertThat(workload.rounds().subList(0, stampedeIndex)).noneMatch(workload::isMeasured);
        assertThat(selectMeasured(workload))
                .hasSize(3_020)
                .allMatch(pledge -> pledge.roundIndex() == stampedeIndex)
                .filteredOn(pledge -> pledge.sendNanos() >= workload.getLastDeadlineNanos())
                .hasSize(20);
    }

    @Test
    void alignedRoundsShareOneMeasuredDeadline() {
        Workload workload = Workloads.createAligned(createTraffic(500, false, 1), DURATION, 100, 1_000);

        assertThat(workload.rounds())
                .filteredOn(round -> round.group() == PlannedRound.Group.ALIGNED)
                .hasSize(100)
                .extracting(PlannedRound::deadlineNanos)
                .containsOnly(workload.measureStartNanos() + DURATION.toNanos() / 2);
    }

    @Test
    void eachGateIsFilledAfterThePreviousDeadline() {
        Workload workload = new GateWorkload(3, 100, 1_000, false).create(createTraffic(500, true, 1), DURATION);

        // A period has 4 s of preload, 1 s of warm-up and the duration.
        long periodNanos = Duration.ofSeconds(15).toNanos();
        assertThat(workload.rounds().stream()
                        .filter(round -> round.group() == PlannedRound.Group.ALIGNED && workload.isMeasured(round))
                        .collect(groupingBy(round -> round.deadlineNanos() / 1e9, counting())))
                .isEqualTo(Map.of(10.0, 100L, 25.0, 100L, 40.0, 100L));
        assertThat(workload.pledges()).allSatisfy(pledge -> {
            PlannedRound round = workload.rounds().get(pledge.roundIndex());
            assertThat(round.deadlineNanos() - pledge.sendNanos()).isBetween(1L, periodNanos);
            assertThat(round.cap()).isNull();
            assertThat(pledge.bid()).isNull();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gateResourcesHaveTheCapacityForAllOfTheirPledges(boolean grid) {
        Workload workload = new GateWorkload(2, 5_000, 100_000, true).create(createTraffic(500, grid, 1), DURATION);

        Map<List<Integer>, Long> kwByResourceAndWindow = workload.pledges().stream()
                .collect(groupingBy(
                        pledge -> List.of(
                                pledge.resourceIndex(),
                                workload.rounds().get(pledge.roundIndex()).windowIndex()),
                        summingLong(PlannedPledge::kw)));
        assertThat(workload.resources())
                .allMatch(resource -> resource.capacityKwByWindow().isEmpty());
        assertThat(kwByResourceAndWindow.entrySet())
                .allMatch(entry -> entry.getValue()
                        <= workload.resources().get(entry.getKey().getFirst()).capacityKw());
    }

    @Test
    void marketTermsApplyToTheGateRoundsOnly() {
        Workload workload = new GateWorkload(1, 100, 1_000, true).create(createTraffic(500, true, 1), DURATION);

        assertThat(workload.rounds())
                .allMatch(round -> (round.cap() != null) == (round.group() == PlannedRound.Group.ALIGNED));
        assertThat(workload.pledges())
                .allMatch(pledge -> (pledge.bid() != null)
                        == (workload.rounds().get(pledge.roundIndex()).cap() != null));
    }

    @Test
    void risingTrafficGoesFromTheInitialRateToTheFinalOne() {
        Workload workload = Workloads.createRising(
                createTraffic(5_000, false, 1), Duration.ofSeconds(40), 25_000, PledgePeriod.DEFAULT);

        long middleNanos = (workload.measureStartNanos() + workload.measureEndNanos()) / 2;
        List<PlannedPledge> measured = selectMeasured(workload);
        long firstHalfCount = measured.stream()
                .filter(pledge -> pledge.sendNanos() < middleNanos)
                .count();
        assertThat(firstHalfCount).isCloseTo(20 * 10_000, withinPercentage(12));
        assertThat(measured.size() - firstHalfCount).isCloseTo(20 * 20_000, withinPercentage(12));
    }

    @Test
    void faultsRotateOverTheOrganizationsAndNeverOverlap() {
        Workload workload = Workloads.createSteady(createTraffic(100, false, 1), DURATION);
        Duration interval = Duration.ofSeconds(2);

        assertThat(Workloads.scheduleFaults(workload, 4, Fault.Kind.KILL_LEADER, interval, Duration.ofSeconds(1)))
                .extracting(Fault::organizationIndex)
                .containsExactly(0, 1, 2, 3, 0);
        assertThatThrownBy(() -> Workloads.scheduleFaults(workload, 4, Fault.Kind.KILL_LEADER, interval, interval))
                .hasMessageContaining("must be shorter than the fault interval");
    }

    @Test
    void longLivedRoundsReceivePledgesUpToTheirDeadlineAtTheRequestedRate() {
        PledgePeriod period = new PledgePeriod(Duration.ofSeconds(30), Duration.ZERO);
        Workload workload = Workloads.createRising(createTraffic(5_000, false, 1), DURATION, 5_000, period);

        LongSummaryStatistics leadNanos = workload.pledges().stream()
                .mapToLong(pledge -> workload.rounds().get(pledge.roundIndex()).deadlineNanos() - pledge.sendNanos())
                .summaryStatistics();
        assertThat(leadNanos.getMin()).isBetween(0L, 5_000_000L);
        assertThat(leadNanos.getMax()).isBetween(29_900_000_000L, 30_001_000_000L);
        assertThat(selectMeasured(workload).size()).isCloseTo(50_000, withinPercentage(2));
        assertThatThrownBy(() -> new PledgePeriod(Duration.ofSeconds(1), Duration.ofSeconds(1)))
                .hasMessageContaining("lead PT1S must exceed");
    }

    private static Traffic createTraffic(int pledgesPerSecond, boolean grid, long seed) {
        return new Traffic(
                List.of("a", "b", "c", "d"), pledgesPerSecond, 40, Duration.ofSeconds(1), Duration.ZERO, grid, seed);
    }

    private static List<PlannedPledge> selectMeasured(Workload workload) {
        return workload.pledges().stream()
                .filter(pledge -> pledge.sendNanos() >= workload.measureStartNanos())
                .toList();
    }
}
