package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.load.OverloadBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "overload",
        description =
                "Measure what is still acknowledged above capacity with retrying clients, and beside oversized pledges.")
final class OverloadCommand implements Callable<Integer> {
    private static final int MAX_STEP_SECONDS = 60;
    private static final int MAX_FACTOR = 10;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            required = true,
            description = "An idle cluster, of which it uses two organizations. Give it other cores than this command.")
    Path directory = Path.of("");

    @Option(
            names = "--seconds",
            paramLabel = "S",
            defaultValue = "5",
            description = "Of each measurement. Default: ${DEFAULT-VALUE}.")
    int stepSeconds;

    @Option(
            names = "--factor",
            paramLabel = "N",
            defaultValue = "3",
            description = "The offered load, as a multiple of the capacity. Default: ${DEFAULT-VALUE}.")
    int factor;

    @Override
    public Integer call() throws IOException {
        requireInRange("--factor", factor, 1, MAX_FACTOR);
        Duration stepDuration = Duration.ofSeconds(requireInRange("--seconds", stepSeconds, 1, MAX_STEP_SECONDS));
        try (var benchmark = new OverloadBenchmark(
                Cluster.open(directory), stepDuration, spec.commandLine().getErr()::println)) {
            spec.commandLine().getOut().println(benchmark.run(factor).encode());
        }
        return ExitStatus.SUCCESS;
    }
}
