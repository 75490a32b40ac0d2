package dev.troth.testtools.bench;

import dev.troth.checker.evidence.Evidence;
import dev.troth.cli.common.ExitStatus;
import dev.troth.testkit.checker.EvidenceCheck;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks exported evidence, which needs no cluster. */
@Command(name = "check", description = "Run the history checker on the files of --export and 'bench export'.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class CheckCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "EVIDENCE", description = "The exported directory.")
    Path evidenceDirectory;

    @Option(names = "--replay", description = "Also re-execute every log, with its whole state on the heap.")
    boolean replay;

    @Override
    public Integer call() throws IOException {
        JsonObject report = EvidenceCheck.checkEvidence(
                new Evidence(evidenceDirectory), replay, spec.commandLine().getErr()::println);
        spec.commandLine().getOut().println(report.encode());
        return report.getBoolean("correct") ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }
}
