package dev.troth.cli.bench;

import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "failover", description = "Steady traffic while leaders are killed or paused.")
final class FailoverCommand extends RateCommand {
    @Mixin
    DurationOption duration = new DurationOption();

    @Mixin
    FaultOptions faults = new FaultOptions(FaultOptions.Action.KILL);

    @Override
    Workload createWorkload(Traffic traffic) {
        return faults.addFaults(Workloads.createSteady(traffic, duration.toDuration()), "failover", traffic);
    }
}
