package dev.troth.cli.bench;

import static java.util.Objects.requireNonNullElse;

import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "steady", description = "Skewed pledges at a constant rate.")
class SteadyCommand extends RateCommand {
    @Option(
            names = "--final-rate",
            paramLabel = "N",
            description = "Raise the rate evenly from --rate to this over the measured time. Default: --rate.")
    @Nullable
    Integer finalPledgesPerSecond;

    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Override
    Workload createWorkload(Traffic traffic) {
        int finalRate = Ranges.requireInRange(
                "--final-rate",
                requireNonNullElse(finalPledgesPerSecond, traffic.pledgesPerSecond()),
                traffic.pledgesPerSecond(),
                Ranges.MAX_RATE);
        return faults.addFaults(
                Workloads.createRising(traffic, duration.toDuration(), finalRate), spec.name(), traffic);
    }
}
