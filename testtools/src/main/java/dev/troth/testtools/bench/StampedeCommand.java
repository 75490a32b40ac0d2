package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.core.validation.Limits;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "stampede", description = "One round that receives all its pledges in its last 2 s.")
final class StampedeCommand extends WorkloadCommand {
    private static final int MAX_DEFAULT_WARMUP_RATE = 10_000;

    @Option(names = "--pledges", paramLabel = "N", description = "Default: 3000.")
    int pledgeCount = 3_000;

    @Option(names = "--late-pledges", paramLabel = "N", description = "More, sent just after the deadline. Default: 0.")
    int latePledgeCount;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Pledges a second during the warm-up. Default: --pledges, up to 10000.")
    int warmupPledgesPerSecond;

    @Mixin
    FaultOptions faults = new FaultOptions();

    @Override
    int getPledgesPerSecond() {
        return warmupPledgesPerSecond == 0
                ? Math.min(getPledgeCount(), MAX_DEFAULT_WARMUP_RATE)
                : requireInRange("--rate", warmupPledgesPerSecond, 1, Ranges.MAX_RATE);
    }

    @Override
    Workload createWorkload(Traffic traffic) {
        Workload workload = Workloads.createStampede(
                traffic,
                getPledgeCount(),
                requireInRange("--late-pledges", latePledgeCount, 0, Limits.MAX_PLEDGES_PER_ROUND));
        return faults.addFaults(workload, "stampede", traffic);
    }

    private int getPledgeCount() {
        return requireInRange("--pledges", pledgeCount, 1, Limits.MAX_PLEDGES_PER_ROUND);
    }
}
