package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.Organization;
import dev.troth.proto.ReplicaSignature;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveBackupTest {
    private static final int MEMBER_COUNT = 3;
    private static final int EPOCH_END_HEIGHT = 3;
    private static final int BLOCKS_PER_SEGMENT = 16_384;
    private static final List<SigningKey> KEYS = IntStream.range(0, 2 * MEMBER_COUNT)
            .mapToObj(seed -> SigningKey.generate(new SplittableRandom(seed)))
            .toList();
    private static final Federation FEDERATION = Federation.newBuilder()
            .setId("grid")
            .addOrganizations(Organization.newBuilder().setId("a").setKeySet(createKeySet(0)))
            .build();
    private static final List<ArchivedBlock> BLOCKS = createBlocks(21);

    @TempDir
    Path directory;

    @Test
    void startsInADirectoryThatHoldsOnlyWhatAFailedRunAndTheFileSystemLeave() throws Exception {
        Files.createDirectory(directory.resolve("lost+found"));
        Files.createTempFile(directory, ".", ".tmp");
        ConfigFiles.createEmptyDirectory(directory);
        Files.createFile(directory.resolve("lock"));

        appendBlocks(BLOCKS);

        assertStored(BLOCKS);
    }

    @Test
    void restoresForTheOwnerOfTheReplicasKey(@TempDir Path replicaDirectory) throws Exception {
        appendBlocks(BLOCKS);
        ConfigFiles.writePublic(replicaDirectory.resolve("federation.json"), FEDERATION);
        ConfigFiles.writePublic(
                replicaDirectory.resolve("node.json"),
                NodeConfig.newBuilder()
                        .setOrganizationId("a")
                        .setFederationFile("federation.json")
                        .setDataDirectory("data")
                        .setTlsKeyFile("key"));
        Path keyFile = Files.createFile(replicaDirectory.resolve("key"));
        if (FileOwnership.isRootProcess()) {
            Files.setAttribute(keyFile, "unix:uid", 54_321);
        }

        ArchiveBackup.restore(
                directory,
                new ReplicaDirectory(replicaDirectory),
                (_, archive, _, onVerified) ->
                        LongStream.rangeClosed(1, archive.getHeight()).forEach(onVerified));

        try (var paths = Files.walk(replicaDirectory.resolve("data"))) {
            for (Path path : paths.toList()) {
                assertThat(Files.getOwner(path)).as("%s", path).isEqualTo(Files.getOwner(keyFile));
            }
        }
    }

    @Test
    void refusesADirectoryWithOtherFilesAndAddsNone() throws IOException {
        Files.createFile(directory.resolve(".notes.tmp"));

        assertThatThrownBy(this::openBackup).hasMessageContaining("is not empty");
        assertThat(directory.toFile().list()).containsExactly(".notes.tmp");
    }

    @Test
    void aFailedWriteLeavesNoTemporaryFile() throws IOException {
        Path target = Files.createDirectory(directory.resolve("target"));

        assertThatThrownBy(() -> ConfigFiles.writePublic(target, "text")).hasMessageContaining("cannot write");
        assertThat(directory.toFile().list()).containsExactly("target");
    }

    @Test
    void doesNotReadTheManifestWhileAnotherRunHasTheLock() throws Exception {
        Files.writeString(directory.resolve("backup.json"), "not JSON");

        try (var _ = ProcessEnvironment.lockDirectory(directory)) {
            // Within one process, a second lock fails instead of waiting.
            assertThatThrownBy(this::openBackup).isInstanceOf(OverlappingFileLockException.class);
        }
    }

    @Test
    void rebuildsAKeyHistoryThatTheManifestHasLost() throws Exception {
        appendBlocks(BLOCKS.subList(0, 20));
        editManifest(BackupManifest.Builder::clearKeyHistory);

        appendBlocks(BLOCKS.subList(20, 21));

        assertStored(BLOCKS);
    }

    @Test
    void repairsAGapInTheLastSegment() throws Exception {
        appendBlocks(BLOCKS.subList(0, 20));
        appendBlocks(BLOCKS.subList(20, 21));
        byte[] bytes = Files.readAllBytes(getLogFile(1));
        Arrays.fill(bytes, bytes.length / 4, bytes.length / 2, (byte) 0);
        Files.write(getLogFile(1), bytes);

        try (ArchiveBackup backup = openBackup()) {
            HeightRange range = backup.findDamagedRange();
            assertThatThrownBy(() -> backup.repairBlocks(range.firstHeight(), BLOCKS.subList(0, 1)))
                    .hasMessageContaining("does not follow");
            backup.repairBlocks(
                    range.firstHeight(), BLOCKS.subList((int) range.firstHeight() - 1, (int) range.lastHeight()));
            assertThat(backup.findDamagedRange()).isNull();
        }
        assertStored(BLOCKS);
    }

    @Test
    void reportsTheLostBlocksBeforeAnEmptyLastSegment() throws Exception {
        appendBlocks(BLOCKS.subList(0, 20));
        Files.createFile(getLogFile(BLOCKS_PER_SEGMENT + 1));

        try (ArchiveBackup backup = openBackup()) {
            assertThat(backup.findDamagedRange()).isEqualTo(new HeightRange(21, BLOCKS_PER_SEGMENT));
            backup.repairBlocks(21, BLOCKS.subList(20, 21));
            assertThat(backup.findDamagedRange()).isEqualTo(new HeightRange(22, BLOCKS_PER_SEGMENT));
        }
        assertStored(BLOCKS);
    }

    @Test
    void refusesTheArchiveOfAnotherOrganization() throws Exception {
        appendBlocks(BLOCKS);
        editManifest(manifest -> manifest.setOrganizationId("b"));

        assertThatThrownBy(() -> ArchiveBackup.openCompleteArchive(directory.resolve("archive"), this::openArchive))
                .hasMessageContaining("holds blocks of a in federation grid, but backup.json names b");
    }

    @Test
    void opensABackupThatARunExtendsMeanwhile() throws Exception {
        appendBlocks(BLOCKS.subList(0, 10));

        BlockArchive archive = ArchiveBackup.openCompleteArchive(directory.resolve("archive"), () -> {
            BlockArchive opened = openArchive();
            assertThatCode(() -> appendBlocks(BLOCKS.subList(10, 20))).doesNotThrowAnyException();
            return opened;
        });

        assertThat(archive.getHeight()).isEqualTo(10);
    }

    private ArchiveBackup openBackup() throws Exception {
        return ArchiveBackup.open(directory, FEDERATION, "a");
    }

    private BlockArchive openArchive() {
        return BlockArchive.openReadOnly(LocalDisk.openReadOnly(directory.resolve("archive")));
    }

    private Path getLogFile(long firstHeight) {
        return directory.resolve("archive/blocks-%019d.log".formatted(firstHeight));
    }

    private void appendBlocks(List<ArchivedBlock> blocks) throws Exception {
        try (ArchiveBackup backup = openBackup()) {
            for (ArchivedBlock block : blocks) {
                backup.append(block);
            }
            backup.sync();
        }
    }

    private void editManifest(UnaryOperator<BackupManifest.Builder> edit) {
        Path file = directory.resolve("backup.json");
        ConfigFiles.writePublic(file, edit.apply(Json.readFile(file, BackupManifest.newBuilder())));
    }

    private void assertStored(List<ArchivedBlock> expected) {
        BlockArchive archive = openArchive();
        for (int index = 0; index < expected.size(); index++) {
            assertThat(archive.read(index + 1)).isEqualTo(expected.get(index));
        }
    }

    private static KeySet createKeySet(int epoch) {
        KeySet.Builder keySet = KeySet.newBuilder().setEpoch(epoch);
        for (int index = 0; index < MEMBER_COUNT; index++) {
            keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + index)
                    .setPublicKey(KEYS.get(epoch * MEMBER_COUNT + index).getPublicKey()));
        }
        return keySet.build();
    }

    private static List<ArchivedBlock> createBlocks(int blockCount) {
        List<ArchivedBlock> blocks = new ArrayList<>();
        ByteString previousHash = Hashes.ZERO;
        for (int height = 1; height <= blockCount; height++) {
            int epoch = height <= EPOCH_END_HEIGHT ? 0 : 1;
            BlockHeader.Builder header = BlockHeader.newBuilder()
                    .setFederationId("grid")
                    .setOrganizationId("a")
                    .setKeyEpoch(epoch)
                    .setHeight(height)
                    .setPreviousHash(previousHash)
                    .setInputsHash(Hashes.hashInputs(ByteString.EMPTY))
                    .setEventsRoot(new BlockEvents(ByteString.EMPTY, height, 0)
                            .buildTree(ByteString.EMPTY)
                            .getRoot())
                    .setStreamsRoot(new StreamHeads(List.of()).getRoot());
            if (height == EPOCH_END_HEIGHT) {
                header.setNextKeySet(createKeySet(1));
            }
            ByteString headerBytes = header.build().toByteString();
            Certificate.Builder certificate = Certificate.newBuilder().setHeader(headerBytes);
            for (int index = 0; index < MEMBER_COUNT; index++) {
                certificate.addSignatures(ReplicaSignature.newBuilder()
                        .setMemberIndex(index)
                        .setSignature(KEYS.get(epoch * MEMBER_COUNT + index).signHeader(headerBytes)));
            }
            blocks.add(ArchivedBlock.newBuilder().setCertificate(certificate).build());
            previousHash = Hashes.hashHeader(headerBytes);
        }
        return blocks;
    }
}
