package dev.troth.cli.bench;

import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "steady", description = "Skewed pledges at a constant rate.")
final class SteadyCommand extends RateCommand {
    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions(FaultOptions.Action.NONE);

    @Override
    Workload createWorkload(Traffic traffic) {
        return faults.addFaults(Workloads.createSteady(traffic, duration.toDuration()), "steady", traffic);
    }
}
