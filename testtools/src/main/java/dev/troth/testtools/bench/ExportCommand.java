package dev.troth.testtools.bench;

import dev.troth.checker.evidence.Evidence;
import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.load.LogExporter;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Completes the evidence of runs with {@code --export}. */
@Command(name = "export", description = "Copy the logs and feeds of a running cluster for 'bench check'.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ExportCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "The running cluster.")
    Path directory;

    @Parameters(paramLabel = "EVIDENCE", description = "The directory that the runs named with --export.")
    Path evidenceDirectory;

    @Override
    public Integer call() throws IOException {
        LongAdder blockCount = new LongAdder();
        List<String> unavailableReplicas = LogExporter.exportLogs(
                Cluster.open(directory), new Evidence(evidenceDirectory), _ -> blockCount.increment());
        unavailableReplicas.forEach(spec.commandLine().getErr()::println);
        spec.commandLine()
                .getOut()
                .println(new JsonObject()
                        .put("exported_blocks", blockCount.sum())
                        .put("unavailable_replicas", unavailableReplicas.size())
                        .encode());
        return ExitStatus.SUCCESS;
    }
}
