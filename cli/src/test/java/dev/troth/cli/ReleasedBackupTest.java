package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.CommandRunner.Result;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each release wrote its backup in two runs, before and after a key rotation. The fixtures never change. */
class ReleasedBackupTest {
    @ParameterizedTest
    @CsvSource({
        "0.2.0, 27, bf42c6dcf44b0ebce32dd2eb5368a885fe536f4b3b2c068b6604d7c31aecee77,"
                + " b8df0858283679906fa1dfe2026d17e56ef194fd85ce1382bbc0cc4b3d027596",
        "0.3.0, 29, 2c00e07c972580dc8285a8a4287f392c3098d5cc81fdd4ce646e0384e340048f,"
                + " 2913ae3b2602b657d4d546a3835bf22a65451b60e868612fa3aae03606c84b0c",
        "0.4.0, 12, 5f6e46ef0a503e7a44487c6706d35b040ce3f81919bb26c76099e93c36145d74,"
                + " c3faba76062fb085362381530ad0a33cd99d2347d8fb68e2e290e400e94d9bd5",
        "0.5.0, 10, 11ceb41288083c15cf363efd8ef87e54e241fa85954f0a3d175f39ba08a2a33f,"
                + " 141785fd9278054f13b875cd583f7ef789970e85575729922bc434784bf17fbd"
    })
    void restoresAndReplaysToTheStateThatTheReleaseComputed(
            String release, int blockCount, String headerHash, String stateDigest, @TempDir Path directory)
            throws IOException {
        copyFixture(release, directory);
        Path replica = directory.resolve("org-01/replica-1");

        Result restore = CommandRunner.runExactly("backup restore " + directory.resolve("backup") + " " + replica);
        Result replay = CommandRunner.runExactly("audit replay --federation " + directory.resolve("federation.json")
                + " --archive " + replica.resolve("data/archive"));

        assertThat(restore.out()).as("%s", restore).contains("restored " + blockCount + " blocks");
        assertThat(replay.exitStatus()).as("%s", replay).isZero();
        assertThat(replay.out()).contains("header " + headerHash, "state digest " + stateDigest);
    }

    @Test
    void refusesABlockWhoseRejectedSlicesWereAltered(@TempDir Path directory) throws IOException {
        copyFixture("0.2.0", directory);
        try (var archive = BlockArchive.open(new LocalDisk(directory.resolve("backup/archive")))) {
            archive.repair(
                    5, archive.read(5).toBuilder().addRejectedSliceIndexes(0).build());
        }
        Path replica = directory.resolve("org-01/replica-1");

        Result restore = CommandRunner.runExactly("backup restore " + directory.resolve("backup") + " " + replica);

        assertThat(restore.exitStatus()).as("%s", restore).isEqualTo(1);
        assertThat(restore.err()).contains("height 5", "rejected_slice_indexes");
        try (var restored = BlockArchive.openReadOnly(LocalDisk.openReadOnly(replica.resolve("data/archive")))) {
            assertThat(restored.getHeight()).isEqualTo(4);
        }
    }

    @Test
    void repeatsOnlyAnInterruptedRestore(@TempDir Path directory) throws IOException {
        copyFixture("0.2.0", directory);
        Path replica = directory.resolve("org-01/replica-1");
        Path stateDirectory = replica.resolve("data/restore-state");
        String command = "backup restore " + directory.resolve("backup") + " " + replica;
        assertThat(CommandRunner.runExactly(command).exitStatus()).isZero();
        assertThat(CommandRunner.runExactly(command).err()).contains("is not empty");

        Files.createDirectories(stateDirectory.resolve("troth-replay1"));
        assertThat(CommandRunner.runExactly(command).out()).contains("restored 27 blocks");
        assertThat(stateDirectory).doesNotExist();

        Files.createDirectory(stateDirectory);
        Files.createFile(replica.resolve("data/owner.json"));
        assertThat(CommandRunner.runExactly(command).err()).contains("is not empty");
        assertThat(replica.resolve("data/archive")).isNotEmptyDirectory();
    }

    @Test
    void repeatsARestoreAfterAnIoError(@TempDir Path directory) throws IOException {
        copyFixture("0.2.0", directory);
        Path replica = directory.resolve("org-01/replica-1");
        Path backup = directory.resolve("backup");
        assertThatThrownBy(() -> ArchiveBackup.restore(backup, new ReplicaDirectory(replica), (_, _, _, onVerified) -> {
                    onVerified.accept(1);
                    throw new IOException("No space left on device");
                }))
                .hasStackTraceContaining("No space left on device");

        assertThat(CommandRunner.runExactly("backup restore " + backup + " " + replica)
                        .out())
                .contains("restored 27 blocks");
    }

    private static void copyFixture(String release, Path directory) throws IOException {
        Path fixtureDirectory = Path.of("src/test/fixtures/backup-" + release);
        try (Stream<Path> paths = Files.walk(fixtureDirectory)) {
            for (Path path : paths.skip(1).toList()) {
                Files.copy(path, directory.resolve(fixtureDirectory.relativize(path)));
            }
        }
    }
}
