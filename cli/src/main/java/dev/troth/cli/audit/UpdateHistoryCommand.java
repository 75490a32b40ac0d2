package dev.troth.cli.audit;

import dev.troth.audit.history.HistoryIndexer;
import dev.troth.audit.history.IndexedLog;
import dev.troth.cli.common.FederationOptions;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth history update}. */
@Command(name = "update", description = "Create the index, or add the blocks that it lacks. Each block is verified.")
final class UpdateHistoryCommand extends VerifyingCommand {
    @Parameters(paramLabel = "INDEX", description = "The index file.")
    Path indexFile = Path.of("");

    @Option(
            names = "--archive",
            paramLabel = "DIRECTORY",
            required = true,
            description = "The archive of a backup or of a replica, or the replica's node.json.")
    Path archiveDirectory = Path.of("");

    @Mixin
    FederationOptions federation = new FederationOptions();

    @Override
    void execute() throws VerificationException, IOException {
        BlockArchive archive = AuditFiles.openArchive(archiveDirectory);
        IndexedLog log =
                HistoryIndexer.updateIndex(indexFile, federation.readFederation(), archive::read, archive.getHeight());
        getOut().println("VALID: " + log.describe());
    }
}
