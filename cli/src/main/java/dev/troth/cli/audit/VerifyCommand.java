package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.explain.EventDescriptions;
import dev.troth.audit.receipt.ReceiptFiles;
import dev.troth.cli.common.FederationOptions;
import dev.troth.cli.common.Text;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Federation;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth audit verify}. */
@Command(
        name = "verify",
        description = "Verify a bundle or a receipt offline. The exit status is 0 only if it is valid.")
final class VerifyCommand extends VerifyingCommand {
    @Parameters(
            paramLabel = "FILE",
            description = "A bundle, or the JSON of a receipt or of a pledge or round response that has one.")
    Path file = Path.of("");

    @Option(
            names = "--allow-unsettled",
            description = "Accept a bundle that ends before every participant has applied the outcome.")
    boolean allowUnsettled;

    @Mixin
    FederationOptions federation = new FederationOptions();

    @Override
    void execute() throws VerificationException {
        Federation trusted = federation.readFederation();
        ByteString content = AuditFiles.readFile(file);
        if (BundleFormat.isBundle(content) || BundleFormat.isParticipantBundle(content)) {
            verifyBundle(trusted, content);
        } else {
            VerifiedMessage message = ReceiptFiles.verify(trusted, content.toByteArray());
            getOut().println("VALID: " + Text.sanitize(EventDescriptions.describeMessage(message)) + "; certified by "
                    + message.sender() + " at height " + message.header().getHeight());
        }
    }

    private void verifyBundle(Federation trusted, ByteString content) throws VerificationException {
        CheckedBundle bundle = CheckedBundle.verify(trusted, content);
        bundle.requireAgreement();
        if (bundle.hasOnlySummary() && !allowUnsettled) {
            throw new VerificationException("the bundle of " + bundle.roundId()
                    + " has only the outcome's summary: the participant's part was removed, or the export was early."
                    + " Export it again, or accept the summary with --allow-unsettled");
        }
        if (!bundle.isSettled() && !allowUnsettled) {
            throw new VerificationException("the bundle of " + bundle.roundId()
                    + " ends before the round is settled: later events were removed, or the export was early."
                    + " Export it again, or accept the events so far with --allow-unsettled");
        }
        getOut().println("VALID: " + bundle.summary());
        bundle.remarks().forEach(getOut()::println);
    }
}
