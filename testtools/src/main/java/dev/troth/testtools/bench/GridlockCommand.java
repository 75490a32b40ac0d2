package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.testkit.workload.ContentionWorkload;
import dev.troth.testkit.workload.GridlockWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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

    /** Other patterns of contention, in which no organization is paused. */
    static final class Pattern {
        @Option(
                names = "--contended",
                paramLabel = "PERCENT",
                description =
                        "Instead, without a pause: 300 rounds with this share of their capacity on 30-fold shared resources.")
        @Nullable
        Integer sharedPercent;

        @Option(
                names = "--adjacent",
                paramLabel = "N",
                description =
                        "Instead, without a pause: a chain of 96 rounds that each need N of the 2 resources that they share with their neighbors.")
        @Nullable
        Integer neededCount;
    }

    @ArgGroup
    Pattern pattern = new Pattern();

    @Override
    Workload createWorkload(Traffic traffic) {
        if (pattern.sharedPercent != null) {
            return ContentionWorkload.createRandom(
                    traffic, requireInRange("--contended", pattern.sharedPercent, 0, 100));
        }
        if (pattern.neededCount != null) {
            return ContentionWorkload.createChain(traffic, requireInRange("--adjacent", pattern.neededCount, 0, 2));
        }
        return GridlockWorkload.create(
                traffic,
                requireInRange("--resources", resourceCount, 1, 10_000),
                Duration.ofSeconds(requireInRange("--pause-seconds", pauseSeconds, 0, 100)),
                Duration.ofMillis(requireInRange("--pause-offset-ms", pauseOffsetMillis, -1_000, 1_000)));
    }
}
