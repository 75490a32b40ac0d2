package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.testkit.workload.GridlockWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "gridlock",
        description =
                "Resources that are each shared among 30 rounds with one deadline, while an organization is paused.")
final class GridlockCommand extends RateCommand {
    @Option(names = "--resources", paramLabel = "N", description = "Shared resources of 40 MW. Default: 16.")
    int resourceCount = 16;

    @Option(
            names = "--pause-seconds",
            paramLabel = "S",
            description = "How long the last organization is paused; 0 for no fault. Default: 8.")
    int pauseSeconds = 8;

    @Option(
            names = "--pause-offset-ms",
            paramLabel = "MS",
            description =
                    "When the pause starts, from the deadline. Just after it, its rounds hold locks. Default: -200.")
    int pauseOffsetMillis = -200;

    @Override
    Workload createWorkload(Traffic traffic) {
        return GridlockWorkload.create(
                traffic,
                requireInRange("--resources", resourceCount, 1, 10_000),
                Duration.ofSeconds(requireInRange("--pause-seconds", pauseSeconds, 0, 100)),
                Duration.ofMillis(requireInRange("--pause-offset-ms", pauseOffsetMillis, -1_000, 1_000)));
    }
}
