package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.load.RecoveryBenchmark;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "recovery",
        description = "Time the recovery of a local cluster's first organization. Each run prints one line of JSON.")
final class RecoveryCommand implements Callable<Integer> {
    /** Half of the limit on one home's unsettled rounds, at two messages a round. */
    private static final int MAX_MESSAGE_COUNT = 1_000_000;

    enum Scenario {
        REPLICA,
        ORGANIZATION,
        EMPTY_DISK,
        BACKLOG
    }

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(
            paramLabel = "SCENARIO",
            description = "replica or organization: kill and restart it. empty_disk: also DELETE one replica's data."
                    + " backlog: pause the organization while messages for it accumulate.")
    Scenario scenario = Scenario.REPLICA;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            required = true,
            description = "A running cluster on this host. Give it a history with `troth bench steady --dir`.")
    Path directory = Path.of("");

    @Option(names = "--runs", paramLabel = "N", description = "Default: 3.")
    int runCount = 3;

    @Option(names = "--messages", paramLabel = "N", description = "The size of a backlog. Default: 600000.")
    int messageCount = 600_000;

    @Override
    public Integer call() throws IOException {
        requireInRange("--runs", runCount, 1, 1_000);
        requireInRange("--messages", messageCount, 1, MAX_MESSAGE_COUNT);
        try (var benchmark = new RecoveryBenchmark(Cluster.open(directory))) {
            for (int run = 0; run < runCount; run++) {
                JsonObject result = switch (scenario) {
                    case REPLICA -> benchmark.measureReplicaRestart();
                    case ORGANIZATION -> benchmark.measureOrganizationRestart();
                    case EMPTY_DISK -> benchmark.measureEmptyDiskRestart();
                    case BACKLOG -> benchmark.measureBacklog(messageCount);
                };
                double loadAverage =
                        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
                JsonObject report = new JsonObject()
                        .put("scenario", scenario.name().toLowerCase(Locale.ROOT))
                        .mergeIn(result)
                        .put("load_average", Math.round(loadAverage));
                spec.commandLine().getOut().println(report.encode());
            }
        }
        return ExitStatus.SUCCESS;
    }
}
