package dev.troth.node.replication;

import static dev.troth.node.replication.Segment.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.RaftBlock;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftRecord;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second segment is mirrored. It has the batches 2, 3, 4 and 5, and 6 and 7. */
class MirroredLogTest {
    private static final int BLOCK_BYTES = 3_000;
    private static final long LAST_INDEX = 7;

    @TempDir
    Path directory;

    private final Map<Long, Segment.Location> locationsByIndex = new LinkedHashMap<>();
    private WriteAheadLog log;
    private Path segmentPath;
    private byte[] syncedBytes;

    @BeforeEach
    void writeLog() throws IOException {
        log = openLog();
        log.startSegment();
        commitBatch(BLOCK_BYTES, 1);
        log.enableMirroring();
        log.startSegment();
        commitBatch(BLOCK_BYTES, 2);
        commitBatch(BLOCK_BYTES, 3);
        commitBatch(BLOCK_BYTES, 4, 5);
        commitBatch(BLOCK_BYTES, 6, LAST_INDEX);
        segmentPath = directory.resolve(WriteAheadLog.getSegmentName(2));
        syncedBytes = Files.readAllBytes(segmentPath);
    }

    @Test
    void syncsASecondFileOnlyForALargeBatch() throws IOException {
        Path syncedEnd = directory.resolve(SyncedEndFile.FILE_NAME);
        byte[] recordedEnd = Files.readAllBytes(syncedEnd);

        commitBatch(100_000, 8);
        assertThat(syncedEnd).hasBinaryContent(recordedEnd);
        commitBatch(200_000, 9);
        damageEntry(9);

        assertThat(openLog().isCorrupt()).isTrue();
    }

    @Test
    void repairsOrReportsTheLossOfAnyPageOrSuffix() throws IOException {
        for (int start : listChangedPages(new byte[syncedBytes.length], syncedBytes)) {
            for (byte[] damaged : List.of(
                    eraseRange(syncedBytes, start, start + PAGE_BYTES),
                    eraseRange(syncedBytes, start + 1, syncedBytes.length),
                    eraseRange(syncedBytes, start + PAGE_BYTES - 100, syncedBytes.length),
                    Arrays.copyOf(syncedBytes, start))) {
                Files.write(segmentPath, damaged);

                assertThat(openLog().isCorrupt()).as("start=%d", start).isEqualTo(locationsByIndex.size() < LAST_INDEX);
            }
        }
    }

    @Test
    void reportsAMissingLastSegment() throws IOException {
        Files.delete(segmentPath);

        assertThat(openLog().isCorrupt()).isTrue();
    }

    @Test
    void readsTheLastTwoBatchesFromTheirCopiesAtEveryLaterStart() throws IOException {
        damageEntry(5);
        damageEntry(6);
        assertThatThrownBy(() -> log.createVerifier().verifyRecords(1 << 30)).hasMessageContaining("is corrupt");

        log = openLog();
        assertThat(log.isCorrupt()).isFalse();
        log.startSegment();
        assertThat(log.hasOutdatedLayout()).isFalse();
        commitBatch(BLOCK_BYTES, 8);
        log = openLog();

        assertThat(log.isCorrupt()).isFalse();
        assertThat(log.createVerifier().verifyRecords(1 << 30)).isTrue();
        assertThat(locationsByIndex).hasSize(8).allSatisfy((index, location) -> {
            RaftRecord record = Objects.requireNonNull(location.segment().read(location.position()));
            assertThat(record.getEntry().getIndex()).isEqualTo(index);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, LAST_INDEX})
    void verifierFindsDamageInEveryBatch(long index) throws IOException {
        damageEntry(index);

        assertThatThrownBy(() -> log.createVerifier().verifyRecords(1 << 30)).hasMessageContaining("is corrupt");
    }

    @Test
    void reportsDamageToARewrittenLogAfterACrashThatFollowsItsRename() {
        Disk disk = new LocalDisk(directory);
        Disk crashingDisk = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    Object result = method.invoke(disk, arguments);
                    if (method.getName().equals("rename")) {
                        throw new IllegalStateException("crash");
                    }
                    return result;
                });
        log = new WriteAheadLog(crashingDisk, (_, _) -> {});
        RaftRecord.Builder record =
                RaftRecord.newBuilder().setEntry(RaftEntry.newBuilder().setIndex(LAST_INDEX));
        assertThatThrownBy(() -> log.rewriteRecords(appender -> {
                    var _ = appender.apply(record);
                }))
                .hasMessage("crash");
        assertThat(openLog().isCorrupt()).isFalse();

        Segment.Location location = Objects.requireNonNull(locationsByIndex.get(LAST_INDEX));
        try (DiskFile file =
                disk.open(WriteAheadLog.getSegmentName(location.segment().getNumber()))) {
            file.truncate(location.position());
        }

        assertThat(openLog().isCorrupt()).isTrue();
    }

    /** Each page that the next batch writes keeps its old bytes, gets its new ones, or is destroyed. */
    @Test
    void keepsADamagedLastBatchWhenTheNextOneIsTorn() throws IOException {
        damageEntry(LAST_INDEX);
        byte[] previousBytes = Files.readAllBytes(segmentPath);
        commitBatch(100, 8, 9);
        byte[] nextBytes = Files.readAllBytes(segmentPath);
        byte[][] sources = {Arrays.copyOf(previousBytes, nextBytes.length), nextBytes, new byte[nextBytes.length]};
        List<Integer> pages = listChangedPages(sources[0], nextBytes);
        assertThat(pages).hasSize(2);

        for (byte[] slotSource : sources) {
            for (byte[] recordSource : sources) {
                byte[] torn = nextBytes.clone();
                System.arraycopy(slotSource, pages.getFirst(), torn, pages.getFirst(), PAGE_BYTES);
                System.arraycopy(recordSource, pages.getLast(), torn, pages.getLast(), PAGE_BYTES);
                Files.write(segmentPath, torn);

                assertThat(openLog().isCorrupt()).isFalse();
                assertThat(locationsByIndex).containsKey(LAST_INDEX);
            }
        }
    }

    private static List<Integer> listChangedPages(byte[] before, byte[] after) {
        return IntStream.iterate(0, start -> start < after.length, start -> start + PAGE_BYTES)
                .filter(start -> !Arrays.equals(before, start, start + PAGE_BYTES, after, start, start + PAGE_BYTES))
                .boxed()
                .toList();
    }

    private static byte[] eraseRange(byte[] bytes, int start, int end) {
        byte[] erased = bytes.clone();
        Arrays.fill(erased, start, end, (byte) 0);
        return erased;
    }

    private void damageEntry(long index) throws IOException {
        byte[] bytes = Files.readAllBytes(segmentPath);
        bytes[(int) Objects.requireNonNull(locationsByIndex.get(index)).position() + 50] ^= 1;
        Files.write(segmentPath, bytes);
    }

    private void commitBatch(int blockBytes, long... indexes) {
        RaftBlock.Builder block = RaftBlock.newBuilder().setData(ByteString.copyFromUtf8("x".repeat(blockBytes)));
        for (long index : indexes) {
            RaftEntry.Builder entry = RaftEntry.newBuilder().setIndex(index).setBlock(block);
            locationsByIndex.put(index, log.append(RaftRecord.newBuilder().setEntry(entry)));
        }
        log.syncAndMark();
    }

    private WriteAheadLog openLog() {
        locationsByIndex.clear();
        return new WriteAheadLog(new LocalDisk(directory), (record, location) -> {
            if (record.hasEntry()) {
                locationsByIndex.put(record.getEntry().getIndex(), location);
            }
        });
    }
}
