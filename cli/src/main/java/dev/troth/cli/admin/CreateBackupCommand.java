package dev.troth.cli.admin;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code troth backup create}. */
@Command(name = "create", description = "Create a backup from a running organization, or append what is new to one.")
final class CreateBackupCommand extends ClientCommand {
    /** The blocks of one interval share records and a sync. See journal/audit-without-the-home.md. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);

    @Parameters(paramLabel = "BACKUP_DIRECTORY")
    Path directory = Path.of("");

    @Option(
            names = "--follow",
            description = "Append new blocks until this process is stopped, and retry through outages.")
    boolean follow;

    private boolean hasIndexFailed;

    @Override
    protected int execute(TrothClient client) throws IOException, VerificationException, InterruptedException {
        try (var backup = ArchiveBackup.open(directory, connection.readFederation(), getOrganizationId())) {
            if (follow) {
                followLog(client, backup);
            } else {
                copyLog(client, backup);
            }
            return ExitStatus.SUCCESS;
        }
    }

    private void copyLog(TrothClient client, ArchiveBackup backup) throws VerificationException {
        long initialHeight = backup.getHeight();
        // A busy organization never stops growing, so the first answer fixes where this run ends.
        long targetHeight = copyPage(client, backup);
        while (backup.getHeight() < targetHeight) {
            copyPage(client, backup);
        }
        backup.sync();
        backup.indexAllBlocks();
        printProgress(backup, initialHeight);
    }

    private void followLog(TrothClient client, ArchiveBackup backup)
            throws VerificationException, InterruptedException {
        long reportedHeight = backup.getHeight();
        long nextReportNanos = System.nanoTime();
        while (true) {
            boolean isBehind = false;
            try {
                isBehind = copyPage(client, backup) > backup.getHeight();
                if (System.nanoTime() - nextReportNanos >= 0) {
                    printProgress(backup, reportedHeight);
                    reportedHeight = backup.getHeight();
                    nextReportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
                }
            } catch (ApiException e) {
                if (!e.getError().getRetryable()) {
                    throw e;
                }
                getErr().println("troth: retrying after height " + backup.getHeight() + ": "
                        + Text.formatError(e.getError()));
                nextReportNanos = System.nanoTime();
            }
            if (!extendIndex(backup) && !isBehind) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Returns whether it indexed a range. The blocks cannot be recomputed and the index can, so its failure stops only indexing. */
    private boolean extendIndex(ArchiveBackup backup) {
        try {
            return !hasIndexFailed && backup.indexFullRange();
        } catch (DeploymentException e) {
            hasIndexFailed = true;
            getErr().println("troth: continuing without indexing: " + e.getMessage());
            return false;
        }
    }

    /** Durably appends one page of blocks, and returns the organization's certified height. */
    private long copyPage(TrothClient client, ArchiveBackup backup) throws VerificationException {
        ListBlocksResponse page = TrothClient.await(client.listBlocks(ListBlocksRequest.newBuilder()
                .setFirstHeight(backup.getHeight() + 1)
                .build()));
        if (page.getCertifiedHeight() < backup.getHeight()) {
            throw new DeploymentException("%s is at height %d, but the backup has %d: the organization has lost history"
                    .formatted(getOrganizationId(), page.getCertifiedHeight(), backup.getHeight()));
        }
        List<ArchivedBlock> blocks = page.getBlocksList();
        // A record stores the synced height. A run's last block therefore follows a sync of the others: in a copy of
        // the
        // archive without the manifest, corruption in them would otherwise read as a torn tail.
        int splitIndex = follow ? 0 : Math.max(0, blocks.size() - 1);
        for (List<ArchivedBlock> part :
                List.of(blocks.subList(0, splitIndex), blocks.subList(splitIndex, blocks.size()))) {
            if (!part.isEmpty()) {
                backup.appendAll(part.stream());
                backup.sync();
            }
        }
        return page.getCertifiedHeight();
    }

    private void printProgress(ArchiveBackup backup, long previousHeight) {
        getOut().printf(
                        "Verified and stored %d new blocks. %s holds %s up to height %d%n",
                        backup.getHeight() - previousHeight, directory, getOrganizationId(), backup.getHeight());
    }
}
