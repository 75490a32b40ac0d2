package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;
import static java.util.Objects.requireNonNullElse;

import dev.troth.testkit.workload.GateWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "aligned", description = "Steady traffic, in the middle of which many rounds close at one instant.")
final class AlignedCommand extends RateCommand {
    private static final int MAX_GATE_COUNT = 96;

    @Option(
            names = "--aligned-rounds",
            paramLabel = "N",
            description = "The rounds that close together, in addition to --open-rounds. Default: 12500.")
    int roundCount = 12_500;

    @Option(
            names = "--preload-rate",
            paramLabel = "N",
            description = "Pledges a second into those rounds, before the warm-up. Default: 10000.")
    int preloadPledgesPerSecond = 10_000;

    @Option(
            names = "--gates",
            paramLabel = "N",
            description = "Repeat the preload, the warm-up and the common deadline N times, and give each resource the"
                    + " capacity for all of its pledges.")
    @Nullable
    Integer gateCount;

    @Option(
            names = "--market",
            description = "Give those rounds a cap, max_kw and standby, and their pledges prices. It implies"
                    + " --acknowledge, and --gates 1 by default.")
    boolean marketTerms;

    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Override
    Workload createWorkload(Traffic traffic) {
        requireInRange("--aligned-rounds", roundCount, 1, Ranges.MAX_ROUND_COUNT);
        requireInRange("--preload-rate", preloadPledgesPerSecond, 1, Ranges.MAX_RATE);
        Workload workload = gateCount == null && !marketTerms
                ? Workloads.createAligned(traffic, duration.toDuration(), roundCount, preloadPledgesPerSecond)
                : new GateWorkload(
                                requireInRange("--gates", requireNonNullElse(gateCount, 1), 1, MAX_GATE_COUNT),
                                roundCount,
                                preloadPledgesPerSecond,
                                marketTerms)
                        .create(traffic, duration.toDuration());
        return faults.addFaults(workload, workload.name(), traffic);
    }

    @Override
    boolean requiresAcknowledgements() {
        return marketTerms;
    }
}
