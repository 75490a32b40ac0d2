package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.MAX_RATE;
import static dev.troth.testtools.bench.Ranges.MAX_ROUND_COUNT;
import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.RulesOption;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.testkit.load.PathsBenchmark;
import java.io.IOException;
import java.nio.file.Path;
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
        name = "paths",
        description = "Time each transport's pledges, reads, listings, the effect feed and exports, one after another.")
final class PathsCommand implements Callable<Integer> {
    private static final int MAX_STEP_SECONDS = 10;
    private static final int MAX_ROUND_SIZE = 500_000;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            description = "Use this idle cluster's first two organizations. Default: a temporary cluster of 2 x 3.")
    @Nullable
    Path directory;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            defaultValue = "3",
            description = "Of each measurement of pledges. Default: ${DEFAULT-VALUE}.")
    int stepSeconds;

    @Option(
            names = "--rates",
            paramLabel = "N",
            split = ",",
            defaultValue = "556,5560",
            description = "Pledges a second at which to measure latency. Default: ${DEFAULT-VALUE}.")
    List<Integer> rates = List.of();

    @Option(
            names = "--round-sizes",
            paramLabel = "N",
            split = ",",
            defaultValue = "300,3000,100000",
            description = "Pledges in the rounds that are read. Default: ${DEFAULT-VALUE}.")
    List<Integer> roundSizes = List.of();

    @Option(
            names = "--open-rounds",
            paramLabel = "N",
            defaultValue = "50000",
            description = "Rounds to open and list. Default: ${DEFAULT-VALUE}.")
    int listedRoundCount;

    @Option(
            names = "--python",
            paramLabel = "INTERPRETER",
            description = "Also time the Python client, which this interpreter must be able to import.")
    @Nullable
    String pythonInterpreter;

    private final long startNanos = System.nanoTime();

    @Mixin
    RulesOption rulesOption = new RulesOption();

    @Override
    public Integer call() throws IOException {
        var options = new PathsBenchmark.Options(
                Duration.ofSeconds(requireInRange("--seconds", stepSeconds, 1, MAX_STEP_SECONDS)),
                rates.stream()
                        .map(rate -> requireInRange("--rates", rate, 1, MAX_RATE))
                        .distinct()
                        .toList(),
                roundSizes.stream()
                        .map(size -> requireInRange("--round-sizes", size, 1, MAX_ROUND_SIZE))
                        .distinct()
                        .toList(),
                requireInRange("--open-rounds", listedRoundCount, 1, MAX_ROUND_COUNT),
                pythonInterpreter);
        if (directory != null) {
            if (rulesOption.findRules() != null) {
                throw new IllegalArgumentException("--rules-version describes a new cluster, so it contradicts --dir");
            }
            return runOn(Cluster.open(directory), options);
        }
        try (TemporaryCluster temporary =
                TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(rulesOption.getRules()))) {
            temporary.getCluster().start();
            return runOn(temporary.getCluster(), options);
        }
    }

    private int runOn(Cluster cluster, PathsBenchmark.Options options) throws IOException {
        try (var benchmark = new PathsBenchmark(cluster, options, this::printProgress)) {
            spec.commandLine().getOut().println(benchmark.run().encode());
        }
        return ExitStatus.SUCCESS;
    }

    private void printProgress(String line) {
        spec.commandLine().getErr().printf("%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }
}
