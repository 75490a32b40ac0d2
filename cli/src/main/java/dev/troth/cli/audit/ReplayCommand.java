package dev.troth.cli.audit;

import dev.troth.ledger.VerificationException;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code troth audit replay}. */
@Command(name = "replay", description = "Re-execute logs from genesis, and match every header and state digest.")
final class ReplayCommand extends ReplayingCommand {
    @Option(names = "--organization", paramLabel = "ID", description = "With --dir, replay only this organization.")
    @Nullable
    String organizationId;

    @Override
    void execute() throws VerificationException, IOException {
        if (organizationId != null && !archiveDirectories.isEmpty()) {
            throw InputErrors.create("give only one of --organization and --archive");
        }
        replayArchives(openArchives(organizationId), _ -> _ -> {});
        getOut().println("VALID: every replayed block matches its certificate");
    }
}
