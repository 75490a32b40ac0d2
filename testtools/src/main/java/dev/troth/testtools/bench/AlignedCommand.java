package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "aligned", description = "Steady traffic, in the middle of which many rounds close at one instant.")
final class AlignedCommand extends RateCommand {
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

    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Override
    Workload createWorkload(Traffic traffic) {
        Workload workload = Workloads.createAligned(
                traffic,
                duration.toDuration(),
                requireInRange("--aligned-rounds", roundCount, 1, Ranges.MAX_ROUND_COUNT),
                requireInRange("--preload-rate", preloadPledgesPerSecond, 1, Ranges.MAX_RATE));
        return faults.addFaults(workload, "aligned", traffic);
    }
}
