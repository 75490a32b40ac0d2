package dev.troth.cli.audit;

import dev.troth.audit.explain.ExplanationCsv;
import dev.troth.cli.common.FederationOptions;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth audit explain}. */
@Command(
        name = "explain",
        description = "Verify a bundle, then print its timeline and why each pledge did or did not count.")
final class ExplainCommand extends VerifyingCommand {
    enum Format {
        TEXT,
        JSON,
        CSV,
        TIMELINE_CSV
    }

    @Parameters(paramLabel = "FILE", description = "A bundle.")
    Path file = Path.of("");

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "text (default), json, csv (one row per pledge) or timeline_csv (one row per event).")
    Format format = Format.TEXT;

    @Mixin
    FederationOptions federation = new FederationOptions();

    @Override
    void execute() throws VerificationException, IOException {
        CheckedBundle bundle = CheckedBundle.verify(federation.readFederation(), AuditFiles.readFile(file));
        RoundExplanation explanation = bundle.explainer().get();
        switch (format) {
            case TEXT -> BundleText.printExplanation(bundle, explanation, getOut());
            case JSON -> getOut().println(Json.printPretty(explanation));
            case CSV -> ExplanationCsv.writePledges(explanation, getOut());
            case TIMELINE_CSV -> ExplanationCsv.writeTimeline(explanation, getOut());
        }
        bundle.requireAgreement();
    }
}
