package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.cluster.LaunchOptions;
import dev.troth.cli.cluster.SizeOptions;
import dev.troth.cli.common.ExitStatus;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.LaunchSettings;
import dev.troth.testkit.load.MarketDayBenchmark;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "day",
        description = "Clear a day of 96 intervals as one round, and as 96 rounds, and time both to the last effect.")
final class DayCommand implements Callable<Integer> {
    private static final Duration WARMUP_TIMEOUT = Duration.ofMinutes(2);

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "Use this running cluster, of rules version 6. Default: a temporary local one.")
    @Nullable
    Path directory;

    @Option(
            names = "--resources",
            paramLabel = "N",
            split = ",",
            defaultValue = "40,400,4000",
            description = "The size of each day. Default: ${DEFAULT-VALUE}.")
    List<Integer> resourceCounts = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    @Option(names = "--runs", paramLabel = "N", description = "Repeat each size with consecutive seeds. Default: 1.")
    int runCount = 1;

    @Option(
            names = "--pledge-rate",
            paramLabel = "N",
            description = "Each deadline allows for this many pledges a second. Default: 5000.")
    int pledgesPerSecond = 5_000;

    @Option(
            names = "--other-rounds",
            paramLabel = "N",
            description = "Small rounds a second while a day clears. Default: 50.")
    int probesPerSecond = 50;

    @Option(names = "--skip-separate-rounds", description = "Clear each day only as one round.")
    boolean skipsSeparateRounds;

    @Option(names = "--skip-history-check", description = "Check only the effects, and do not read the logs.")
    boolean skipsHistoryCheck;

    @Mixin
    SizeOptions size = new SizeOptions();

    @Mixin
    LaunchOptions launchOptions = new LaunchOptions();

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        resourceCounts.forEach(count -> requireInRange("--resources", count, 1, 4_000));
        requireInRange("--runs", runCount, 1, 20);
        requireInRange("--pledge-rate", pledgesPerSecond, 1, 10_000_000);
        requireInRange("--other-rounds", probesPerSecond, 1, 1_000);
        if (directory != null) {
            WorkloadCommand.refuseNewClusterOptions(spec);
            return runOn(Cluster.open(directory));
        }
        ClusterSpec shape =
                new ClusterSpec(size.getOrganizationCount(4), size.getReplicaCounts()).withRules(Rules.NEWEST);
        try (TemporaryCluster temporary = TemporaryCluster.create(shape)) {
            Cluster cluster = temporary.getCluster();
            cluster.setLaunchSettings(LaunchSettings.getDefaultInstance());
            launchOptions.applyTo(cluster);
            printProgress("starting " + cluster.getReplicas().size() + " replicas in " + cluster.getDirectory());
            cluster.start();
            return runOn(cluster);
        }
    }

    private int runOn(Cluster cluster) throws IOException {
        try (ClusterMonitor monitor = new ClusterMonitor(cluster)) {
            monitor.awaitWarmup(cluster.getReplicas(), WARMUP_TIMEOUT);
        }
        try (var benchmark = new MarketDayBenchmark(cluster, pledgesPerSecond, probesPerSecond, this::printProgress)) {
            JsonObject idleRounds = benchmark.measureIdleRounds();
            var runs = new JsonArray();
            for (int resourceCount : resourceCounts) {
                for (int run = 0; run < runCount; run++) {
                    addRun(runs, benchmark.clearDay(resourceCount, seed + run));
                    if (!skipsSeparateRounds) {
                        addRun(runs, benchmark.clearSeparateRounds(resourceCount, seed + run));
                    }
                }
            }
            JsonObject report = new JsonObject()
                    .put("idle_rounds", idleRounds)
                    .put("runs", runs)
                    .mergeIn(benchmark.checkRuns(!skipsHistoryCheck));
            spec.commandLine().getOut().println(report.encode());
            return report.getBoolean("correct") ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }
    }

    private void addRun(JsonArray runs, JsonObject run) {
        runs.add(run);
        printProgress(run.encode());
    }

    private void printProgress(String line) {
        spec.commandLine().getErr().printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }
}
