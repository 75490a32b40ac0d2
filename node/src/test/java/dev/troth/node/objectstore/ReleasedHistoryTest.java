package dev.troth.node.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.SegmentAdoption;
import dev.troth.ledger.archive.SegmentUpload;
import dev.troth.ledger.archive.StoreScrub;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.HistoryStorage;
import dev.troth.proto.HistoryStore;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.SegmentManifest;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads the stored objects and the local manifests that release 0.4.0 wrote for blocks of rules version 3. If this test fails,
 * the change makes offloaded history unreadable. The fixture never changes.
 */
class ReleasedHistoryTest {
    private static final Path FIXTURE_FILE = Path.of("src/test/fixtures/offloaded-0.4.0.zip");
    private static final Path SOURCE_DIRECTORY = Path.of("../audit/src/test/fixtures/rules-3");
    private static final String ORGANIZATION_ID = "a";
    private static final int BLOCKS_PER_SEGMENT = 8;
    private static final int OFFLOADED_BLOCK_COUNT = 2 * BLOCKS_PER_SEGMENT;
    private static final int CHUNK_SIZE = 2_048;

    private final Federation federation = Json.readFile(
                    SOURCE_DIRECTORY.resolve("federation.json"), Federation.newBuilder())
            .build();
    /** The offloaded blocks, and the one after them. */
    private final List<ArchivedBlock> expectedBlocks = readBlocks(BlockArchive.openReadOnly(
            LocalDisk.openReadOnly(SOURCE_DIRECTORY.resolve("archives").resolve(ORGANIZATION_ID))));

    @TempDir
    Path directory;

    @BeforeEach
    void extractFixture(@TempDir Path writtenDirectory) throws IOException, VerificationException {
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(FIXTURE_FILE)) {
            writeFixture(writtenDirectory);
        }
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE_FILE)) {
            copyFiles(zip.getPath("/"), directory);
        }
    }

    @Test
    void readsEveryBlockAndFindsEveryCopy() throws IOException {
        MirroredStore store = openStores(directory);
        try (var archive = BlockArchive.open(new LocalDisk(directory.resolve("archive")), BLOCKS_PER_SEGMENT)) {
            assertThat(archive.getOffloadedSegmentCount()).isEqualTo(2);
            assertThat(archive.readLocal(1)).isEqualTo(expectedBlocks.getFirst());
            assertThat(archive.readLocal(2)).isNull();

            archive.setStore(store);
            assertThat(readBlocks(archive)).isEqualTo(expectedBlocks);
            var scrub = new StoreScrub(archive, store, "replica-1");
            while (scrub.verifyNextObject()) {
                assertThat(store.getErrorCount()).isZero();
            }
            assertThat(scrub.getVerifiedBytes()).isGreaterThan(2 * CHUNK_SIZE);
        }
    }

    @Test
    void emptyArchiveAdoptsThePublishedSegments() throws IOException, VerificationException {
        MirroredStore store = openStores(directory);
        try (var archive = BlockArchive.open(new LocalDisk(directory.resolve("empty")), BLOCKS_PER_SEGMENT)) {
            archive.advanceTo(OFFLOADED_BLOCK_COUNT);
            archive.append(expectedBlocks.getLast());
            archive.sync();
            archive.setStore(store);

            for (long firstHeight = 1; firstHeight < OFFLOADED_BLOCK_COUNT; firstHeight += BLOCKS_PER_SEGMENT) {
                adoptSegment(archive, store, SegmentAdoption.findPublishedManifest(archive, store, firstHeight));
            }

            assertThat(readBlocks(archive)).isEqualTo(expectedBlocks);
            assertThat(store.getErrorCount()).isZero();
        }
    }

    private void writeFixture(Path root) throws IOException, VerificationException {
        MirroredStore store = openStores(root);
        try (var archive = BlockArchive.open(new LocalDisk(root.resolve("archive")), BLOCKS_PER_SEGMENT)) {
            // The first segment's blocks share records, and the second's do not.
            archive.appendAll(expectedBlocks.subList(0, BLOCKS_PER_SEGMENT));
            expectedBlocks.stream().skip(BLOCKS_PER_SEGMENT).forEach(archive::append);
            archive.sync();
            for (long firstHeight = 1; firstHeight < OFFLOADED_BLOCK_COUNT; firstHeight += BLOCKS_PER_SEGMENT) {
                var upload = new SegmentUpload(archive, store, firstHeight, CHUNK_SIZE);
                SegmentManifest manifest = null;
                while (manifest == null) {
                    manifest = upload.uploadNextChunk();
                }
                adoptSegment(archive, store, manifest);
            }
        }
        Files.createDirectories(FIXTURE_FILE.getParent());
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE_FILE, Map.of("create", "true"))) {
            copyFiles(root, zip.getPath("/"));
        }
    }

    private void adoptSegment(BlockArchive archive, MirroredStore store, SegmentManifest manifest)
            throws VerificationException {
        List<Certificate> epochEnds = expectedBlocks.stream()
                .map(ArchivedBlock::getCertificate)
                .filter(certificate ->
                        Certificates.getTrustedHeader(certificate).hasNextKeySet())
                .toList();
        ArchivedBlock successor = expectedBlocks.get((int) manifest.getFirstHeight() - 1 + BLOCKS_PER_SEGMENT);
        var adoption = new SegmentAdoption(
                archive,
                store,
                manifest,
                KeyHistory.verify(federation, ORGANIZATION_ID, epochEnds),
                Certificates.getTrustedHeader(successor.getCertificate()).getPreviousHash());
        assertThat(adoption.verifyBlocks(Long.MAX_VALUE)).isTrue();
        adoption.replaceLocalSegment();
    }

    /** It goes through the configuration, which determines the prefix of every key. */
    private MirroredStore openStores(Path root) throws IOException {
        HistoryStorage.Builder storage = HistoryStorage.newBuilder();
        for (String name : List.of("first-store", "second-store")) {
            Files.createDirectories(root.resolve(name));
            storage.addStores(HistoryStore.newBuilder().setDirectory(name));
        }
        NodeConfig config = NodeConfig.newBuilder()
                .setOrganizationId(ORGANIZATION_ID)
                .setDataDirectory("data")
                .setHistoryStorage(storage)
                .build();
        return new HistoryStores(root.resolve("node.json"), config)
                .openStores(federation, HistoryStores::waitForCall)
                .store();
    }

    private static List<ArchivedBlock> readBlocks(BlockArchive archive) {
        return LongStream.rangeClosed(1, OFFLOADED_BLOCK_COUNT + 1)
                .mapToObj(archive::read)
                .toList();
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Path copy = target.resolve(source.relativize(file).toString());
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy);
            }
        }
    }
}
