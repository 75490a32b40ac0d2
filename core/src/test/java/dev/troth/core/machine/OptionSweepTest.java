package dev.troth.core.machine;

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
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Injects one fault before each block of a capped round, under version 3 and under each option. It runs a sample of the
 * cases; {@code -Dtroth.core.sweepStride=1} runs all of them.
 */
class OptionSweepTest {
    private static final int STRIDE = Integer.getInteger("troth.core.sweepStride", 41);
    private static final Timing TIMING = new Timing(60_000, 70_000, 0);

    private enum Option {
        VERSION_3,
        DEFAULT,
        STANDBY,
        REQUIRED,
        REQUIRED_WITH_TIMEOUT,
        ALL;

        FaultSweepRun createRun(Topology topology) {
            boolean hasStandby = this == STANDBY || this == ALL;
            boolean hasTimeout = this == REQUIRED_WITH_TIMEOUT || this == ALL;
            RoundTerms options = RoundTerms.newBuilder()
                    .setCapKw(100)
                    .setStandbyKw(hasStandby ? 50 : 0)
                    .setRequiredKw(hasTimeout || this == REQUIRED ? 100 : 0)
                    .setAcknowledgeWithinMillis(hasTimeout ? 10_000 : 0)
                    .build();
            List<PledgeTerms.Builder> pledges = topology.createPledges();
            pledges.forEach(pledge -> pledge.setStandby(hasStandby));
            return new FaultSweepRun(this == VERSION_3 ? Rules.VERSION_3 : Rules.NEWEST, pledges, options, TIMING);
        }
    }

    /** Two plants meet the target, and a third is surplus. */
    private enum Topology {
        UNCONDITIONAL,
        TOTAL,
        MUTUAL;

        List<PledgeTerms.Builder> createPledges() {
            PledgeTerms.Builder east = createFirm("east:plant", 50);
            PledgeTerms.Builder west = createShared("west:plant", 50);
            if (this == TOTAL) {
                east.getConditionBuilder().setTotalAtLeastKw(100);
                west.getConditionBuilder().setTotalAtLeastKw(100);
            } else if (this == MUTUAL) {
                east.setCondition(requirePledge("west:pledge"));
                west.setCondition(requirePledge("east:pledge"));
            }
            return List.of(east, west, createShared("north:plant", 50).setPricePerMwh(9));
        }
    }

    private record Case(Topology topology, Fault fault) {}

    private record Comparison(Case input, Map<Option, Result> results) {
        boolean isHalfExecuted(Option option) {
            return results.get(option).isHalfExecuted();
        }
    }

    @Test
    void halfExecutesOnlyWhereTheGuaranteesSay() {
        List<Case> cases = Stream.of(Topology.values())
                .flatMap(OptionSweepTest::streamCases)
                .toList();
        List<Comparison> runs = IntStream.range(0, cases.size() / STRIDE)
                .parallel()
                .mapToObj(index -> cases.get(index * STRIDE))
                .map(input -> new Comparison(
                        input,
                        Stream.of(Option.values())
                                .collect(Collectors.toMap(
                                        option -> option,
                                        option -> option.createRun(input.topology())
                                                .runWithFault(input.fault())))))
                .toList();
        for (Option option : Option.values()) {
            System.out.println(option + ": "
                    + runs.stream()
                            .collect(Collectors.groupingBy(
                                    run -> run.results().get(option)
                                            + (run.isHalfExecuted(option)
                                                    ? " after "
                                                            + run.input()
                                                                    .fault()
                                                                    .kind()
                                                    : ""),
                                    TreeMap::new,
                                    Collectors.counting()))
                    + "; only with this option: "
                    + runs.stream()
                            .filter(run -> run.isHalfExecuted(option) && !run.isHalfExecuted(Option.VERSION_3))
                            .count());
        }

        assertThat(runs).anyMatch(run -> run.isHalfExecuted(Option.DEFAULT));
        assertThat(runs)
                .filteredOn(run -> Stream.of(Option.values())
                        .anyMatch(option ->
                                option != Option.VERSION_3 && run.results().get(option) == Result.UNREPORTED))
                .as("unreported")
                .isEmpty();
        assertThat(runs)
                .filteredOn(run -> run.input().topology() != Topology.MUTUAL
                        && (run.isHalfExecuted(Option.STANDBY) || run.isHalfExecuted(Option.ALL)))
                .as("with enough standby")
                .isEmpty();
        assertThat(runs)
                .filteredOn(run -> run.isHalfExecuted(Option.REQUIRED_WITH_TIMEOUT) || run.isHalfExecuted(Option.ALL))
                .extracting(run -> run.input().fault())
                .as("with a stand-down")
                .allMatch(fault ->
                        fault.kind() == FaultKind.DECLINE ? fault.startMillis() >= 29_900 : fault.endMillis() == HOUR);
    }

    private static Stream<Case> streamCases(Topology topology) {
        Set<Fault> faults = new LinkedHashSet<>();
        for (Option option : List.of(Option.VERSION_3, Option.ALL)) {
            new TreeMap<>(option.createRun(topology)
                            .listOffsets(organization -> ProbeOracle.listBlockStates(organization).stream()
                                    .map(ProbeOracle.BlockState::timeMillis)))
                    .forEach((id, offsets) -> offsets.stream()
                            .filter(offset -> offset <= TIMING.windowStartMillis())
                            .forEach(offset -> {
                                faults.add(new Fault(FaultKind.DECLINE, id, offset - 1, offset - 1));
                                for (FaultKind kind : List.of(FaultKind.PARTITION, FaultKind.PAUSE)) {
                                    LongStream.of(offset + 4_000, offset + 20_000, HOUR)
                                            .forEach(endMillis ->
                                                    faults.add(new Fault(kind, id, offset - 1, endMillis)));
                                }
                            }));
        }
        // These begin while the outcome is in flight.
        Stream.of("home", "east")
                .forEach(id -> LongStream.range(0, 15)
                        .forEach(step -> faults.add(new Fault(FaultKind.PARTITION, id, 10 * step, HOUR))));
        return faults.stream().map(fault -> new Case(topology, fault));
    }
}
