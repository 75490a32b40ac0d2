package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.cli.audit.ScratchStore;
import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth backup}. */
@Command(
        name = "backup",
        description = "Copy an organization's certified history, and seed a replica from the copy.",
        subcommands = {BackupCommand.CreateCommand.class, BackupCommand.RestoreCommand.class})
public final class BackupCommand {
    @Command(
            name = "create",
            description = "Create a backup from a running organization, or append what is new to one.")
    static final class CreateCommand extends ClientCommand {
        @Parameters(paramLabel = "BACKUP_DIRECTORY")
        Path directory = Path.of("");

        @Override
        protected int execute(TrothClient client) throws IOException, VerificationException {
            try (var backup = ArchiveBackup.open(directory, connection.readFederation(), getOrganizationId())) {
                repairBackup(client, backup);
                long initialHeight = backup.getHeight();
                long targetHeight = Long.MAX_VALUE;
                while (backup.getHeight() < targetHeight) {
                    ListBlocksResponse page = await(client.listBlocks(ListBlocksRequest.newBuilder()
                            .setFirstHeight(backup.getHeight() + 1)
                            .build()));
                    // A busy organization never stops growing, so the first answer fixes where this run ends.
                    targetHeight = Math.min(targetHeight, page.getCertifiedHeight());
                    for (ArchivedBlock block : page.getBlocksList()) {
                        if (backup.getHeight() == targetHeight) {
                            break;
                        }
                        // A record stores the synced height. Without this sync, corruption anywhere in this run's
                        // blocks would read as a torn tail.
                        if (backup.getHeight() + 1 == targetHeight) {
                            backup.sync();
                        }
                        backup.append(block);
                    }
                }
                if (targetHeight < initialHeight) {
                    throw createLostHistoryError(targetHeight, initialHeight);
                }
                backup.sync();
                getOut().printf(
                                "Verified and stored %d new blocks. %s holds %s up to height %d%n",
                                backup.getHeight() - initialHeight, directory, getOrganizationId(), backup.getHeight());
                return ExitStatus.SUCCESS;
            } catch (CorruptBlockException e) {
                throw new DeploymentException("the backup in " + directory + " is damaged: " + e.getMessage());
            }
        }

        private DeploymentException createLostHistoryError(long certifiedHeight, long backupHeight) {
            return new DeploymentException(
                    "%s is at height %d, but the backup has %d: the organization has lost history"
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

    @Command(name = "restore", description = "Verify a backup and copy it into a replica's empty data directory.")
    static final class RestoreCommand implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "BACKUP_DIRECTORY")
        Path backupDirectory = Path.of("");

        @Parameters(index = "1", paramLabel = "REPLICA_DIRECTORY", description = "Holds the replica's node.json.")
        Path replicaDirectory = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() throws IOException, VerificationException {
            var replica = new ReplicaDirectory(replicaDirectory);
            long height = ArchiveBackup.restore(
                    backupDirectory, replica, (federation, archive, stateDirectory, onVerified) -> {
                        try (var scratch = new ScratchStore(stateDirectory)) {
                            ArchiveReplay.replay(
                                    federation,
                                    archive::read,
                                    archive.getHeight(),
                                    scratch.getStore(),
                                    block -> onVerified.accept(block.getHeight()));
                        }
                    });
            spec.commandLine()
                    .getOut()
                    .printf("Verified and restored %d blocks. The replica fetches the rest when it starts.%n", height);
            return ExitStatus.SUCCESS;
        }
    }
}
