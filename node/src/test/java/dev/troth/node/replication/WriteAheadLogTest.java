package dev.troth.node.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.RaftBlock;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteAheadLogTest {
    @TempDir
    Path directory;

    private final List<Long> restoredIndexes = new ArrayList<>();

    @Test
    void dropsATornRecordAndContinuesAfterIt() throws IOException {
        appendSegment(open(), 1, 2, 3);
        byte[] bytes = Files.readAllBytes(getSegmentPath(1));
        Files.write(getSegmentPath(1), Arrays.copyOf(bytes, bytes.length - 1));

        WriteAheadLog log = open();
        assertThat(log.isCorrupt()).isFalse();
        appendSegment(log, 4);

        open();
        assertThat(restoredIndexes).containsExactly(1L, 2L, 4L);
    }

    @Test
    void reportsACorruptRecordInTheLastSegment() throws IOException {
        appendSegment(open(), 1, 2, 3);
        flipBit(1, Files.size(getSegmentPath(1)) - 15);

        assertThat(open().isCorrupt()).isTrue();
        assertThat(restoredIndexes).containsExactly(1L);
    }

    @Test
    void dropsTheSegmentsAfterACorruptRecord() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2);
        appendSegment(log, 3);
        flipBit(1, Files.size(getSegmentPath(1)) - 1);

        assertThat(open().isCorrupt()).isTrue();
        assertThat(restoredIndexes).containsExactly(1L);
    }

    @Test
    void ignoresTheOldRecordsOfAReusedFile() {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2, 3);
        appendSegment(log, 4);
        log.retireSegments(_ -> true);
        appendSegment(log, 5);

        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(4L, 5L);
        assertThat(new LocalDisk(directory).listFiles())
                .containsExactly(
                        WriteAheadLog.getSegmentName(2), WriteAheadLog.getSegmentName(3), SyncedEndFile.FILE_NAME);
    }

    @Test
    void ignoresTheOldRecordsOfASpareFileWhenNumberingStartsAgain() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2, 3);
        appendSegment(log, 4);
        log.retireSegments(_ -> true);
        flipBit(2, 9);

        appendSegment(open(), 5);

        open();
        assertThat(restoredIndexes).containsExactly(5L);
    }

    @Test
    void keepsTheFilesOfDiscardedSegments() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2);
        appendSegment(log, 3);
        byte[] discarded = Files.readAllBytes(getSegmentPath(2));
        flipBit(1, Files.size(getSegmentPath(1)) - 1);

        appendSegment(open(), 4);

        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(1L, 4L);
        assertThat(directory.resolve("0000000000000002.log.1.discarded")).hasBinaryContent(discarded);
    }

    @Test
    void keepsTheOldRecordsIfARewriteIsInterrupted() {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2);

        assertThatIllegalStateException()
                .isThrownBy(() -> log.rewriteRecords(appender -> {
                    var _ = appender.apply(RaftRecord.newBuilder()
                            .setEntry(RaftEntry.newBuilder().setIndex(1)));
                    throw new IllegalStateException("crash");
                }));

        appendSegment(open(), 3);
        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(1L, 2L, 3L);
        assertThat(new LocalDisk(directory).listFiles())
                .allMatch(name -> name.endsWith(".log") || name.equals(SyncedEndFile.FILE_NAME));
    }

    @Test
    void ignoresADamagedSegmentThatReappearsAfterARewrite() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2);
        flipBit(1, 9);
        byte[] damagedBytes = Files.readAllBytes(getSegmentPath(1));

        log.rewriteRecords(appender -> {
            var _ = appender.apply(
                    RaftRecord.newBuilder().setEntry(RaftEntry.newBuilder().setIndex(2)));
        });
        appendSegment(log, 3);
        Files.write(getSegmentPath(1), damagedBytes);

        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(2L, 3L);
    }

    /** The scenario of simulation seed 3378 with the profile {@code varied}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesAPowerLossAfterAVerificationThatSkippedADamagedRetiredSegment(boolean retiresDuringPass)
            throws IOException {
        Disk disk = new LocalDisk(directory);
        List<String> durableNames = new ArrayList<>();
        WriteAheadLog log = open(createProxy(Disk.class, (_, method, arguments) -> {
            if (method.getName().equals("syncDirectory")) {
                durableNames.clear();
                durableNames.addAll(disk.listFiles());
            }
            try {
                return method.invoke(disk, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }));
        appendSegment(log, 1, 2);
        appendSegment(log, 3);
        flipBit(1, 9);
        LogVerifier earlierVerifier = log.createVerifier();
        log.retireSegments(_ -> true);

        LogVerifier verifier = retiresDuringPass ? earlierVerifier : log.createVerifier();
        assertThat(verifier.verifyRecords(1 << 30)).isTrue();
        // A power loss reverts a rename that no directory sync has covered.
        String retiredName = WriteAheadLog.getSegmentName(1);
        if (durableNames.contains(retiredName)) {
            disk.rename(retiredName + ".spare", retiredName);
        }

        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(3L);
    }

    @Test
    void reportsCorruptionOfAnySyncedByte() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1, 2);
        long syncedLength = log.getSegmentLength();
        log.syncAndMark();

        for (long position = 0; position < log.getSegmentLength(); position++) {
            flipBit(1, position);
            assertThat(open().isCorrupt()).as("position=%d", position).isEqualTo(position < syncedLength);
            flipBit(1, position);
        }
    }

    @Test
    void reportsTheLossOfAnySyncedSuffixWithItsSyncMark() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1);
        appendSegment(log, 2, 3);
        long syncedLength = log.getSegmentLength();
        log.syncAndMark();
        byte[] bytes = Files.readAllBytes(getSegmentPath(2));

        for (int length = 0; length <= bytes.length; length++) {
            Files.write(getSegmentPath(2), Arrays.copyOf(bytes, length));
            assertThat(open().isCorrupt()).as("length=%d", length).isEqualTo(length < syncedLength);
        }
    }

    @Test
    void ignoresATornRecordOfTheSyncedEnd() throws IOException {
        WriteAheadLog log = open();
        appendSegment(log, 1);
        log.syncAndMark();
        Path path = directory.resolve(SyncedEndFile.FILE_NAME);
        byte[] bytes = Files.readAllBytes(path);
        bytes[0] ^= 1;
        Files.write(path, bytes);

        assertThat(open().isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(1L);
    }

    @Test
    void dropsATailThatOnlyThePageCacheCanSupply() {
        WriteAheadLog log = open();
        appendSegment(log, 1);
        appendLargeEntry(log, 2);

        assertThat(open(createDiskWithUnreadablePage()).isCorrupt()).isFalse();
        assertThat(restoredIndexes).containsExactly(1L);

        log.syncAndMark();
        assertThat(open(createDiskWithUnreadablePage()).isCorrupt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVerificationSyncsTheDirectoryOnlyAfterAConcurrentRetirement(boolean startsDuringRetirement) throws Exception {
        Disk disk = new LocalDisk(directory);
        List<String> durableNames = new CopyOnWriteArrayList<>();
        var beforeRename = new AtomicReference<Runnable>(() -> {});
        WriteAheadLog log = open(createProxy(Disk.class, (_, method, arguments) -> {
            if (method.getName().equals("syncDirectory")) {
                durableNames.clear();
                durableNames.addAll(disk.listFiles());
            } else if (method.getName().equals("rename")) {
                beforeRename.get().run();
            }
            try {
                return method.invoke(disk, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }));
        appendSegment(log, 1, 2);
        appendSegment(log, 3);
        flipBit(1, 9);
        LogVerifier earlierVerifier = log.createVerifier();
        var verification = new FutureTask<>(
                () -> (startsDuringRetirement ? log.createVerifier() : earlierVerifier).verifyRecords(1 << 30));
        beforeRename.set(() -> {
            Thread thread = Thread.ofPlatform().start(verification);
            while (thread.isAlive() && thread.getState() != Thread.State.BLOCKED) {
                LockSupport.parkNanos(100_000);
            }
        });

        log.retireSegments(_ -> true);

        assertThat(verification.get()).isTrue();
        assertThat(durableNames).doesNotContain(WriteAheadLog.getSegmentName(1));
    }

    private static void appendLargeEntry(WriteAheadLog log, long index) {
        RaftBlock.Builder block = RaftBlock.newBuilder().setData(ByteString.copyFromUtf8("x".repeat(10_000)));
        log.append(RaftRecord.newBuilder()
                .setEntry(RaftEntry.newBuilder().setIndex(index).setBlock(block)));
    }

    /** Each uncached read that covers a file's second page fails. */
    private Disk createDiskWithUnreadablePage() {
        Disk disk = new LocalDisk(directory);
        return createProxy(Disk.class, (_, diskMethod, diskArguments) -> {
            Object result = diskMethod.invoke(disk, diskArguments);
            return !diskMethod.getName().equals("openUncached")
                    ? result
                    : createProxy(DiskFile.class, (_, method, arguments) -> {
                        if (method.getName().equals("read")
                                && arguments[0] instanceof Long position
                                && position < 8192
                                && position + ((ByteBuffer) arguments[1]).remaining() > 4096) {
                            throw new UncheckedIOException(new IOException("Input/output error"));
                        }
                        return method.invoke(result, arguments);
                    });
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private WriteAheadLog open() {
        return open(new LocalDisk(directory));
    }

    private WriteAheadLog open(Disk disk) {
        restoredIndexes.clear();
        return new WriteAheadLog(disk, (record, _) -> {
            if (record.hasEntry()) {
                restoredIndexes.add(record.getEntry().getIndex());
            }
        });
    }

    private static void appendSegment(WriteAheadLog log, long... indexes) {
        log.startSegment();
        for (long index : indexes) {
            log.append(RaftRecord.newBuilder().setEntry(RaftEntry.newBuilder().setIndex(index)));
            log.sync();
        }
    }

    private void flipBit(long segmentNumber, long position) throws IOException {
        byte[] bytes = Files.readAllBytes(getSegmentPath(segmentNumber));
        bytes[(int) position] ^= 1;
        Files.write(getSegmentPath(segmentNumber), bytes);
    }

    private Path getSegmentPath(long number) {
        return directory.resolve(WriteAheadLog.getSegmentName(number));
    }
}
