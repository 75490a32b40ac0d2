package dev.troth.cli.admin;

import dev.troth.audit.replay.ArchiveReplay;
import dev.troth.cli.audit.ScratchStore;
import dev.troth.cli.common.ExitStatus;
import dev.troth.ledger.VerificationException;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code troth backup}. */
@Command(
        name = "backup",
        description = "Copy an organization's certified history or a replica's keys, and restore a replica.",
        subcommands = {
            CreateBackupCommand.class,
            BackupCommand.RestoreCommand.class,
            KeyBackupCommands.CreateCommand.class,
            KeyBackupCommands.VerifyCommand.class,
            KeyBackupCommands.RestoreCommand.class
        })
public final class BackupCommand {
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
