package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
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
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int POLLS_PER_REPORT = 240;

    @Option(names = "--follow", description = "Then append new blocks until stopped, and retry through outages.")
    boolean follow;

    @Parameters(paramLabel = "BACKUP_DIRECTORY")
    Path directory = Path.of("");

    @Override
    protected int execute(TrothClient client) throws IOException, VerificationException, InterruptedException {
        try (var backup = ArchiveBackup.open(directory, connection.readFederation(), getOrganizationId())) {
            repairBackup(client, backup);
            long initialHeight = backup.getHeight();
            copyNewBlocks(client, backup);
            printProgress(backup, initialHeight);
            if (follow) {
                followLog(client, backup);
            }
            return ExitStatus.SUCCESS;
        } catch (CorruptBlockException e) {
            throw new DeploymentException("the backup in " + directory + " is damaged: " + e.getMessage());
        }
    }

    private void followLog(TrothClient client, ArchiveBackup backup)
            throws VerificationException, InterruptedException {
        long reportedHeight = backup.getHeight();
        for (long pollCount = 1; ; pollCount++) {
            Thread.sleep(POLL_INTERVAL);
            try {
                copyNewBlocks(client, backup);
            } catch (ApiException e) {
                if (!e.getError().getRetryable()) {
                    throw e;
                }
                backup.sync();
                getErr().println("troth: retrying after height " + backup.getHeight() + ": "
                        + Text.formatError(e.getError()));
            }
            if (pollCount % POLLS_PER_REPORT == 0) {
                printProgress(backup, reportedHeight);
                reportedHeight = backup.getHeight();
            }
        }
    }

    private void copyNewBlocks(TrothClient client, ArchiveBackup backup) throws VerificationException {
        long initialHeight = backup.getHeight();
        long targetHeight = Long.MAX_VALUE;
        while (backup.getHeight() < targetHeight) {
            ListBlocksResponse page = await(client.listBlocks(ListBlocksRequest.newBuilder()
                    .setFirstHeight(backup.getHeight() + 1)
                    .build()));
            // A busy organization never stops growing, so the first answer fixes where this run ends.
            targetHeight = Math.min(targetHeight, page.getCertifiedHeight());
            List<ArchivedBlock> blocks = page.getBlocksList();
            int innerCount = Math.clamp(targetHeight - backup.getHeight() - 1, 0, blocks.size());
            backup.appendAll(blocks.subList(0, innerCount));
            if (innerCount < blocks.size()) {
                // A record stores the synced height. Without this sync, corruption anywhere in this run's
                // blocks would read as a torn tail.
                backup.sync();
                backup.append(blocks.get(innerCount));
            }
        }
        if (targetHeight < initialHeight) {
            throw createLostHistoryError(targetHeight, initialHeight);
        }
        backup.sync();
    }

    private void printProgress(ArchiveBackup backup, long previousHeight) {
        getOut().printf(
                        "Verified and stored %d new blocks. %s holds %s up to height %d%n",
                        backup.getHeight() - previousHeight, directory, getOrganizationId(), backup.getHeight());
    }

    private DeploymentException createLostHistoryError(long certifiedHeight, long backupHeight) {
        return new DeploymentException("%s is at height %d, but the backup has %d: the organization has lost history"
                .formatted(getOrganizationId(), certifiedHeight, backupHeight));
    }

    private void repairBackup(TrothClient client, ArchiveBackup backup) throws VerificationException {
        long repairedCount = 0;
        for (HeightRange range = backup.findDamagedRange(); range != null; range = backup.findDamagedRange()) {
            ListBlocksResponse page = await(client.listBlocks(ListBlocksRequest.newBuilder()
                    .setFirstHeight(range.firstHeight())
                    .build()));
            if (page.getCertifiedHeight() < backup.getHeight()) {
                throw createLostHistoryError(page.getCertifiedHeight(), backup.getHeight());
            }
            List<ArchivedBlock> blocks =
                    page.getBlocksList().stream().limit(range.getCount()).toList();
            backup.repairBlocks(range.firstHeight(), blocks);
            repairedCount += blocks.size();
        }
        if (repairedCount > 0) {
            getOut().printf("Fetched %d damaged or missing blocks again.%n", repairedCount);
        }
    }
}
