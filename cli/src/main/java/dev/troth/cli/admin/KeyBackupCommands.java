package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ClientCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Reference;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.KeyBackup;
import dev.troth.node.deployment.ReplicaDirectory;
import dev.troth.proto.KeyBackupContent;
import dev.troth.proto.KeySet;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code troth backup} for a replica's keys. */
final class KeyBackupCommands {
    private KeyBackupCommands() {}

    static final class PassphraseOption {
        @Option(
                names = "--passphrase-file",
                paramLabel = "FILE",
                required = true,
                description = "Holds at least 20 characters, apart from surrounding white space. It may be /dev/stdin.")
        Path file = Path.of("");

        String readPassphrase() {
            return ConfigFiles.read(file).strip();
        }
    }

    @Command(
            name = "create-keys",
            description = "Encrypt a replica's keys and configuration. Run it on the replica's host.")
    static final class CreateCommand implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "REPLICA_DIRECTORY", description = "Holds the replica's node.json.")
        Path replicaDirectory = Path.of("");

        @Parameters(index = "1", paramLabel = "KEY_BACKUP_FILE")
        Path file = Path.of("");

        @Mixin
        PassphraseOption passphrase = new PassphraseOption();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            KeyBackupContent content = new ReplicaDirectory(replicaDirectory).readKeyBackupContent();
            new KeyBackup(file).write(content, passphrase.readPassphrase());
            spec.commandLine()
                    .getOut()
                    .println("Encrypted the keys of " + KeyBackup.getOwnerId(content) + " to " + file + ".");
            return ExitStatus.SUCCESS;
        }
    }

    @Command(
            name = "verify-keys",
            description = "Check that a key backup decrypts, and that its keys are the current ones.")
    static final class VerifyCommand extends ClientCommand {
        @Parameters(paramLabel = "KEY_BACKUP_FILE")
        Path file = Path.of("");

        @Mixin
        PassphraseOption passphrase = new PassphraseOption();

        private @Nullable KeyBackupContent content;

        @Override
        protected Reference getSubject() {
            return new Reference(
                    readContent().getConfig().getOrganizationId(),
                    readContent().getConfig().getReplicaId());
        }

        @Override
        protected int execute(TrothClient client) {
            KeySet keySet = fetchCurrentKeySet(client);
            KeyBackup.requireCurrentKeys(readContent(), keySet, connection.readFederation(), Instant.now());
            print(
                    keySet,
                    out -> out.printf(
                            "%s can restore %s in key epoch %d%n",
                            file, KeyBackup.getOwnerId(readContent()), keySet.getEpoch()));
            return ExitStatus.SUCCESS;
        }

        /** A status needs no majority, and can be of any age. A read does, so the replica that answers it is current. */
        private KeySet fetchCurrentKeySet(TrothClient client) {
            await(client.getFederation());
            try (var group = new ReplicaGroup(connection, client, getOrganizationId())) {
                return group.fetchConfirmedView().keySet();
            }
        }

        private KeyBackupContent readContent() {
            if (content == null) {
                content = new KeyBackup(file).read(passphrase.readPassphrase());
            }
            return content;
        }
    }

    @Command(
            name = "restore-keys",
            description = "Create a lost replica's directory, without data, from its key backup.")
    static final class RestoreCommand implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "KEY_BACKUP_FILE")
        Path file = Path.of("");

        @Parameters(index = "1", paramLabel = "REPLICA_DIRECTORY", description = "A new or empty directory.")
        Path replicaDirectory = Path.of("");

        @Mixin
        PassphraseOption passphrase = new PassphraseOption();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public Integer call() {
            KeyBackupContent content = new KeyBackup(file).read(passphrase.readPassphrase());
            ReplicaDirectory restored = ReplicaDirectory.restore(replicaDirectory, content);
            spec.commandLine()
                    .getOut()
                    .printf(
                            "Restored the keys of %s. It must be reachable at %s.%n",
                            KeyBackup.getOwnerId(content), restored.readMember().getPeerAddress());
            return ExitStatus.SUCCESS;
        }
    }
}
