package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.cluster.LaunchOptions;
import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.LaunchSettings;
import dev.troth.testkit.load.FleetBenchmark;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "fleet",
        description = "Commit a day of a device fleet on a temporary cluster of 2 x 3, and time two large rounds.")
final class FleetCommand implements Callable<Integer> {
    private static final int MAX_DEVICE_COUNT = 10_000_000;
    private static final int MAX_ROUND_SIZE = 1_000_000;
    private static final int MAX_QUARTER_HOUR_COUNT = 960;
    private static final Duration WARMUP_TIMEOUT = Duration.ofMinutes(2);

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(names = "--devices", paramLabel = "N", description = "Resources of one organization. Default: 1000000.")
    int deviceCount = 1_000_000;

    @Option(
            names = "--committed",
            paramLabel = "N",
            description = "Devices that commit each quarter hour. Default: a tenth.")
    @Nullable
    Integer committedCount;

    @Option(names = "--quarter-hours", paramLabel = "N", description = "Default: 96.")
    int quarterHourCount = 96;

    @Option(
            names = "--waiting",
            paramLabel = "N",
            description = "Agents that wait for one round. Default: a twentieth.")
    @Nullable
    Integer waitingCount;

    @Option(
            names = "--pledges",
            paramLabel = "N",
            description = "Of the last round. Default: one a device, up to 1000000.")
    @Nullable
    Integer roundSize;

    @Option(
            names = "--pledge-memory-gib",
            paramLabel = "N",
            description = "Each replica's setting. Default: 3, which needs --heap 6g or more.")
    int pledgeMemoryGib = 3;

    @Mixin
    LaunchOptions launchOptions = new LaunchOptions();

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        var options = new FleetBenchmark.Options(
                requireInRange("--devices", deviceCount, 1, MAX_DEVICE_COUNT),
                resolveRoundSize("--committed", committedCount, 10),
                requireInRange("--quarter-hours", quarterHourCount, 1, MAX_QUARTER_HOUR_COUNT),
                resolveRoundSize("--waiting", waitingCount, 20),
                resolveRoundSize("--pledges", roundSize, 1));
        requireInRange("--pledge-memory-gib", pledgeMemoryGib, 1, 1_024);
        try (TemporaryCluster temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            cluster.setLaunchSettings(LaunchSettings.getDefaultInstance());
            launchOptions.applyTo(cluster);
            cluster.getReplicas().forEach(replica -> replica.setPledgeMemoryGib(pledgeMemoryGib));
            printProgress("starting 6 replicas in " + cluster.getDirectory());
            cluster.start();
            try (ClusterMonitor monitor = new ClusterMonitor(cluster);
                    var benchmark = new FleetBenchmark(cluster, options, this::printProgress)) {
                monitor.awaitWarmup(cluster.getReplicas(), WARMUP_TIMEOUT);
                JsonObject report = benchmark.run();
                // Clients would not notice a follower that has exhausted its heap.
                monitor.awaitReady(cluster.getReplicas(), WARMUP_TIMEOUT);
                spec.commandLine().getOut().println(report.encode());
            }
        }
        return ExitStatus.SUCCESS;
    }

    private int resolveRoundSize(String option, @Nullable Integer count, int defaultDivisor) {
        int maxCount = Math.min(deviceCount, MAX_ROUND_SIZE);
        return count == null
                ? Math.clamp(deviceCount / defaultDivisor, 1, maxCount)
                : requireInRange(option, count, 1, maxCount);
    }

    private void printProgress(String line) {
        spec.commandLine().getErr().printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }
}
