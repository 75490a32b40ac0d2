package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.MAX_SECONDS;
import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.checker.evidence.Evidence;
import dev.troth.cli.cluster.LaunchOptions;
import dev.troth.cli.cluster.SizeOptions;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.RulesOption;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.LaunchSettings;
import dev.troth.testkit.load.BenchmarkSeries;
import dev.troth.testkit.load.LoadOptions;
import dev.troth.testkit.load.LogExporter;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the workload of a subclass on a temporary or an existing cluster. */
abstract class WorkloadCommand implements Callable<Integer> {
    private static final int DEFAULT_ORGANIZATION_COUNT = 4;
    private static final int MAX_RUN_COUNT = 20;
    private static final Duration WARMUP_TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> NEW_CLUSTER_OPTIONS = List.of(
            "--organizations",
            "--replicas",
            "--rules-version",
            "--max-rules-version",
            "--heap",
            "--jvm-option",
            "--min-block-interval");

    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli injects it.
    CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "Use this running cluster, on any hosts. Default: a temporary local one.")
    @Nullable
    Path directory;

    @Option(
            names = "--export",
            paramLabel = "EVIDENCE",
            description =
                    "Add the history to this directory instead of checking it. See 'bench export' and 'bench check'.")
    @Nullable
    Path evidenceDirectory;

    @Mixin
    SizeOptions size = new SizeOptions();

    @Mixin
    RulesOption rulesOption = new RulesOption();

    @Mixin
    LaunchOptions launchOptions = new LaunchOptions();

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of load before the measurement. Default: 4.")
    int warmupSeconds = 4;

    @Option(
            names = "--ramp",
            paramLabel = "S",
            description =
                    "Seconds of rising load before the warm-up, in which new replicas compile their code. Default: 0.")
    int rampSeconds;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    @Option(
            names = "--runs",
            paramLabel = "N",
            description =
                    "Repeat with consecutive seeds and no further ramp, and check all runs at the end. Default: 1.")
    int runCount = 1;

    @Option(names = "--round-size", paramLabel = "N", description = "The mean number of pledges a round. Default: 40.")
    int meanRoundSize = 40;

    @Option(
            names = "--grid",
            description = "Use the grid data set, with neighbor conditions, shared pledges and a token for each agent.")
    boolean grid;

    @Mixin
    SenderOptions senderOptions = new SenderOptions();

    private final long startNanos = System.nanoTime();

    abstract int getPledgesPerSecond();

    abstract Workload createWorkload(Traffic traffic);

    /** Returns whether the workload implies {@code --acknowledge}. */
    boolean requiresAcknowledgements() {
        return false;
    }

    @Override
    public Integer call() throws IOException {
        if (directory != null) {
            refuseNewClusterOptions(spec);
            return runOn(Cluster.open(directory), /* temporary= */ false);
        }
        ClusterSpec shape = new ClusterSpec(
                        size.getOrganizationCount(DEFAULT_ORGANIZATION_COUNT), size.getReplicaCounts())
                .withRules(rulesOption.getRules());
        try (TemporaryCluster temporary = TemporaryCluster.create(shape)) {
            // A benchmark measures the options of a lasting cluster.
            temporary.getCluster().setLaunchSettings(LaunchSettings.getDefaultInstance());
            launchOptions.applyTo(temporary.getCluster());
            return runOn(temporary.getCluster(), /* temporary= */ true);
        }
    }

    static void refuseNewClusterOptions(CommandSpec spec) {
        for (String option : NEW_CLUSTER_OPTIONS) {
            if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new IllegalArgumentException(option + " describes a new cluster, so it contradicts --dir");
            }
        }
    }

    private int runOn(Cluster cluster, boolean temporary) throws IOException {
        Evidence evidence = evidenceDirectory == null ? null : new Evidence(evidenceDirectory).create();
        requireInRange("--runs", runCount, 1, MAX_RUN_COUNT);
        Workload workload = createWorkload(createTraffic(cluster, 0));
        senderOptions.acknowledgeEffects |= requiresAcknowledgements();
        LoadOptions options =
                senderOptions.toLoadOptions(grid, runCount * workload.pledges().size());
        if (temporary) {
            printProgress("starting " + cluster.getReplicas().size() + " replicas in " + cluster.getDirectory());
            cluster.start();
        }
        try (ClusterMonitor monitor = new ClusterMonitor(cluster)) {
            printProgress("waiting for the replicas' warm-up");
            monitor.awaitWarmup(cluster.getReplicas(), WARMUP_TIMEOUT);
        }
        List<JsonObject> reports;
        try (BenchmarkSeries series = new BenchmarkSeries(cluster, options, this::printProgress)) {
            boolean drained = series.runWorkload(workload);
            for (int runIndex = 1; drained && runIndex < runCount; runIndex++) {
                drained = series.runWorkload(createWorkload(createTraffic(cluster, runIndex)));
            }
            reports = evidence == null ? series.checkRuns() : series.exportRuns(evidence);
            if (evidence != null && temporary) {
                LogExporter.exportLogs(cluster, evidence, _ -> {}).forEach(this::printProgress);
            }
        } finally {
            if (temporary) {
                printFailedReplicas(cluster);
            }
        }
        reports.forEach(report -> spec.commandLine().getOut().println(report.encode()));
        return reports.getLast().getBoolean("correct", true) ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private Traffic createTraffic(Cluster cluster, int runIndex) {
        Duration ramp = Duration.ofSeconds(runIndex == 0 ? requireInRange("--ramp", rampSeconds, 0, MAX_SECONDS) : 0);
        return new Traffic(
                cluster.getOrganizations().stream().map(ClusterOrganization::id).toList(),
                getPledgesPerSecond(),
                requireInRange("--round-size", meanRoundSize, 2, 50_000),
                ramp.plusSeconds(requireInRange("--warmup", warmupSeconds, 0, MAX_SECONDS)),
                ramp,
                grid,
                seed + runIndex);
    }

    /** The logs of a temporary cluster are about to be deleted. */
    private void printFailedReplicas(Cluster cluster) {
        try (ClusterMonitor monitor = new ClusterMonitor(cluster)) {
            monitor.awaitReady(cluster.getReplicas(), Duration.ZERO);
        } catch (DeploymentException exception) {
            printProgress(exception.toString());
        }
    }

    private void printProgress(String line) {
        spec.commandLine().getErr().printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }
}
