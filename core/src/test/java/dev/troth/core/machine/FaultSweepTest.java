package dev.troth.core.machine;

import static dev.troth.core.machine.Promises.filter;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.machine.FaultSweepRun.Fault;
import dev.troth.core.machine.FaultSweepRun.FaultKind;
import dev.troth.core.machine.FaultSweepRun.Result;
import dev.troth.core.machine.FaultSweepRun.Timing;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.PledgeTerms;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects one fault before each block of a small round, and compares the newest rules with version 3. It runs a sample of the
 * cases; {@code -Dtroth.core.sweepStride=1} runs all of them.
 */
class FaultSweepTest {
    private static final int STRIDE = Integer.getInteger("troth.core.sweepStride", 47);

    /** Two of east's round trips. An answer that is later than this makes its owner stale. */
    private static final long MAX_DETECTION_MILLIS = 120;

    private static final List<Timing> TIMINGS = List.of(
            new Timing(10_000, 20_000, 0),
            new Timing(0, 12_000, 0),
            new Timing(0, 15_000, 470),
            new Timing(10_000, 20_000, 1_470));

    enum Topology {
        FIRM,
        SHARED,
        MUTUAL,
        CHAIN,
        CAPPED,
        SMALL_DEPENDENT;

        List<PledgeTerms.Builder> createPledges() {
            return switch (this) {
                case FIRM -> List.of(createFirm("east:plant", 50), createFirm("west:plant", 50));
                case SHARED ->
                    List.of(
                            createShared("home:plant", 40),
                            createShared("east:plant", 30),
                            createShared("west:plant", 30));
                case MUTUAL ->
                    List.of(
                            createFirm("east:plant", 50).setCondition(requirePledge("west:pledge")),
                            createShared("west:plant", 50).setCondition(requirePledge("east:pledge")));
                case CHAIN ->
                    List.of(
                            createFirm("home:plant", 30).setCondition(requirePledge("east:pledge")),
                            createShared("east:plant", 30).setCondition(requirePledge("west:pledge")),
                            createFirm("west:plant", 40),
                            createShared("north:plant", 10));
                case CAPPED ->
                    List.of(
                            createShared("north:plant", 50).setPricePerMwh(1),
                            createFirm("west:plant", 50).setPricePerMwh(2),
                            createFirm("east:plant", 50).setPricePerMwh(3));
                case SMALL_DEPENDENT ->
                    List.of(
                            createShared("east:plant", 50).setCondition(requirePledge("west:pledge")),
                            createShared("west:plant", 50).setCondition(requirePledge("east:pledge")),
                            createFirm("home:plant", 1).setCondition(requirePledge("north:pledge")),
                            createFirm("north:plant", 10));
            };
        }

        FaultSweepRun createRun(Rules rules, Timing timing) {
            return new FaultSweepRun(rules, createPledges(), this == CAPPED ? 100 : 0, timing);
        }
    }

    private record Case(Topology topology, Timing timing, Fault fault) {
        Comparison compareVersions() {
            FaultSweepRun version3 = topology.createRun(Rules.VERSION_3, timing);
            FaultSweepRun newest = topology.createRun(Rules.NEWEST, timing);
            return new Comparison(
                    this,
                    version3.runWithFault(fault),
                    newest.runWithFault(fault),
                    version3.getDecisionOffsetMillis(),
                    newest.getDecisionOffsetMillis());
        }
    }

    private record Comparison(
            Case input, Result version3, Result newest, long version3DecisionMillis, long newestDecisionMillis) {
        /** Returns whether the home could have learned of the fault before it decided, or delivered the outcome after it. */
        boolean isAvoidablyHalfExecuted() {
            Fault fault = input.fault();
            long westOneWayMillis = 30 + input.timing().westDelayMillis();
            long oneWayMillis = fault.organizationId().equals("west") ? westOneWayMillis : 30;
            long leadMillis = newestDecisionMillis - fault.startMillis();
            return newest.isHalfExecuted()
                    && (fault.kind() == FaultKind.DECLINE
                            ? leadMillis > oneWayMillis
                            : leadMillis > MAX_DETECTION_MILLIS
                                    || fault.endMillis() < input.timing().windowEndMillis());
        }

        boolean isNewlyHalfExecuted() {
            return newest.isHalfExecuted() && !version3.isHalfExecuted();
        }
    }

    @Test
    void reportsEveryHalfExecutionAfterAFaultBeforeABlock() {
        List<Case> cases = listCases(FaultSweepTest::listFaults);
        checkCases(IntStream.range(0, cases.size() / STRIDE)
                .mapToObj(index -> cases.get(index * STRIDE))
                .toList());
    }

    @Test
    void reportsEveryHalfExecutionAfterTheLossOfAMessageInFlight() {
        checkCases(listCases(FaultSweepTest::listSenderPartitions));
    }

    /** An earlier decision moves the instants at which an outage half-executes a round, and must not add to them. */
    @ParameterizedTest
    @MethodSource("streamExposureCases")
    void isExposedToLastingOutagesNoLongerThanVersion3(Topology topology, Timing timing, FaultKind kind) {
        long version3Millis = measureExposureMillis(Rules.VERSION_3, topology, timing, kind);
        long newestMillis = measureExposureMillis(Rules.NEWEST, topology, timing, kind);
        System.out.printf(
                "Exposure of %s to %s at %s: %d -> %d ms%n", topology, kind, timing, version3Millis, newestMillis);

        assertThat(newestMillis).isBetween(1L, version3Millis);
    }

    static Stream<Arguments> streamExposureCases() {
        if (STRIDE > 1) {
            return Stream.of(Arguments.of(Topology.FIRM, TIMINGS.get(2), FaultKind.PARTITION));
        }
        return Stream.of(Topology.values())
                .flatMap(topology -> TIMINGS.stream()
                        .flatMap(timing -> Stream.of(FaultKind.PARTITION, FaultKind.PAUSE)
                                .map(kind -> Arguments.of(topology, timing, kind))));
    }

    /**
     * Returns for how long, summed over the organizations, the start of a lasting outage half-executes the round. The result
     * is exact, because all starts between two consecutive blocks of the federation are equivalent.
     */
    private static long measureExposureMillis(Rules rules, Topology topology, Timing timing, FaultKind kind) {
        Map<String, List<Long>> offsetsById = listBlockOffsets(rules, topology, timing);
        List<Long> offsets = offsetsById.values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
        return IntStream.range(1, offsets.size())
                .parallel()
                .mapToLong(index -> (offsets.get(index) - offsets.get(index - 1))
                        * offsetsById.keySet().stream()
                                .map(id -> new Fault(kind, id, offsets.get(index) - 1, HOUR))
                                .filter(fault -> topology.createRun(rules, timing)
                                        .runWithFault(fault)
                                        .isHalfExecuted())
                                .count())
                .sum();
    }

    private static Map<String, List<Long>> listBlockOffsets(Rules rules, Topology topology, Timing timing) {
        return topology.createRun(rules, timing)
                .listOffsets(organization ->
                        ProbeOracle.listBlockStates(organization).stream().map(ProbeOracle.BlockState::timeMillis));
    }

    @Test
    void deliversIfTheHomePausesWithSeveralProbesInFlight() {
        FaultSweepRun run = Topology.MUTUAL.createRun(Rules.NEWEST, new Timing(10_000, 20_000, 1_470));

        assertThat(run.runWithFault(new Fault(FaultKind.PAUSE, "home", 7_559, 11_560)))
                .isEqualTo(Result.DELIVERED);
    }

    private static List<Case> listCases(BiFunction<Topology, Timing, List<Fault>> faults) {
        List<Case> cases = new ArrayList<>();
        for (Topology topology : Topology.values()) {
            TIMINGS.forEach(timing ->
                    faults.apply(topology, timing).forEach(fault -> cases.add(new Case(topology, timing, fault))));
        }
        return cases;
    }

    private static void checkCases(List<Case> cases) {
        List<Comparison> comparisons =
                cases.parallelStream().map(Case::compareVersions).toList();

        Map<String, Long> counts = comparisons.stream()
                .collect(Collectors.groupingBy(
                        run -> run.version3() + " -> " + run.newest(), TreeMap::new, Collectors.counting()));
        System.out.println("Runs by result in version 3 and in the newest version: " + counts);
        assertThat(comparisons).extracting(Comparison::version3).contains(Result.values());
        assertThat(filter(comparisons, Comparison::isAvoidablyHalfExecuted))
                .as("half-executed by a fault that the decision could detect or outlast")
                .isEmpty();
        assertThat(filter(
                        comparisons,
                        run -> run.isNewlyHalfExecuted() && run.newestDecisionMillis() >= run.version3DecisionMillis()))
                .as("half-executed only in the newest version, which decided no earlier")
                .isEmpty();
        assertThat(filter(comparisons, run -> run.version3() == Result.DELIVERED && run.newest() == Result.NO_EFFECT))
                .as("delivered only in version 3")
                .isEmpty();
        assertThat(filter(comparisons, run -> run.newest() == Result.UNREPORTED))
                .as("without a warning or a notice")
                .isEmpty();
        assertThat(filter(
                        comparisons,
                        run -> run.input().fault().organizationId().equals("north")
                                && run.input().topology() != Topology.CAPPED
                                && run.newest() == Result.NO_EFFECT))
                .as("lost to the fault of an owner that is not needed")
                .isEmpty();
    }

    private static List<Fault> listFaults(Topology topology, Timing timing) {
        Map<String, Set<Long>> offsetsById = new TreeMap<>();
        for (Rules rules : List.of(Rules.VERSION_3, Rules.NEWEST)) {
            listBlockOffsets(rules, topology, timing)
                    .forEach((id, offsets) -> offsetsById
                            .computeIfAbsent(id, _ -> new TreeSet<>())
                            .addAll(offsets));
        }
        List<Fault> faults = new ArrayList<>();
        offsetsById.forEach((id, offsets) -> {
            // No notice of a later decline can arrive within the window.
            offsets.stream()
                    .filter(offset -> offset + 60 + timing.westDelayMillis() < timing.windowEndMillis())
                    .forEach(offset -> faults.add(new Fault(FaultKind.DECLINE, id, offset - 1, offset - 1)));
            for (FaultKind kind : List.of(FaultKind.PARTITION, FaultKind.PAUSE)) {
                for (long offset : offsets) {
                    faults.add(new Fault(kind, id, offset - 1, offset + 4_000));
                    faults.add(new Fault(kind, id, offset - 1, HOUR));
                }
                for (long endMillis = 250; endMillis < timing.windowEndMillis(); endMillis += 250) {
                    faults.add(new Fault(kind, id, -1, endMillis));
                }
            }
        });
        return faults;
    }

    /** Isolates each possible sender just before its receiver logs an event. */
    private static List<Fault> listSenderPartitions(Topology topology, Timing timing) {
        Set<Fault> faults = new LinkedHashSet<>();
        topology.createRun(Rules.NEWEST, timing)
                .listOffsets(organization -> organization.events.stream().map(Event::getTimeMillis))
                .forEach((receiverId, offsets) -> {
                    for (String senderId : receiverId.equals("home") ? List.of("east", "west") : List.of("home")) {
                        offsets.forEach(
                                offset -> faults.add(new Fault(FaultKind.PARTITION, senderId, offset - 1, HOUR)));
                    }
                });
        return List.copyOf(faults);
    }
}
