package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.RaftRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A sequence of records in numbered segments. Opening it yields a prefix of what was written, which includes everything
 * synced unless the disk is corrupt. Retired segments are overwritten rather than deleted, because syncing a write that
 * does not extend its file needs no file system journal commit.
 *
 * <p>An earlier process may have ended on a failed sync, which leaves readable pages that no later sync writes. So opening
 * reads from the device, and the segments that it finds are never written again, not even as spares.
 */
final class WriteAheadLog {
    private static final String SEGMENT_SUFFIX = ".log";
    private static final String SPARE_SUFFIX = ".spare";
    private static final String DISCARDED_SUFFIX = ".discarded";
    private static final String REWRITE_FILE_NAME = "rewrite.partial";
    private static final int MAX_SPARE_COUNT = 64;

    private final Disk disk;
    private final SyncedEndFile syncedEnd;
    private final Deque<Segment> segments = new ConcurrentLinkedDeque<>();
    private final Deque<String> spareNames = new ArrayDeque<>();
    private final List<Long> discardedNumbers = new ArrayList<>();
    private final BatchMirror mirror = new BatchMirror();

    /** A {@link LogVerifier} must not skip a segment before its file has lost its name, or its directory sync would come too early. */
    private final Object retirementLock = new Object();

    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long lastRestoredNumber;
    private boolean synced;
    private boolean corrupt;
    private boolean hasInterruptedRewrite;

    /** Whether {@link #syncedEnd} or {@link #mirror} covers every record but votes, which a recovery replaces. */
    private boolean endRecorded;
    /** The last segment whose existence this process has recorded in {@link #syncedEnd}. */
    private long recordedNumber;

    private boolean mirroring;

    /**
     * Passes the valid records to {@code reader}, in order. Call {@link #startSegment} before the first append. No file
     * changes until then, so the caller can first record that the log is corrupt.
     */
    WriteAheadLog(Disk disk, BiConsumer<RaftRecord, Segment.Location> reader) {
        this.disk = disk;
        syncedEnd = new SyncedEndFile(disk);
        disk.listFiles().stream().filter(name -> name.endsWith(SPARE_SUFFIX)).forEach(spareNames::add);
        hasInterruptedRewrite = disk.listFiles().contains(REWRITE_FILE_NAME);
        boolean ended = false;
        for (long number : findSegmentNumbers()) {
            // A segment is synced before its successor is created, so only the last one can be torn.
            corrupt |= ended;
            ended = ended || !readSegment(number, reader);
            if (ended) {
                discardedNumbers.add(number);
            }
        }
        if (!segments.isEmpty()) {
            lastRestoredNumber = segments.getLast().getNumber();
            try (DiskFile device = disk.openUncached(getSegmentName(lastRestoredNumber))) {
                corrupt |= syncedEnd.isAfter(segments.getLast())
                        || segments.getLast().hasCorruptTail(device);
            }
        }
    }

    /** Returns whether opening the log discarded records that had been durable. */
    boolean isCorrupt() {
        return corrupt;
    }

    boolean isEmpty() {
        return segments.isEmpty();
    }

    /** Gives later segments the mirrored layout. A log that has such a segment keeps that layout across starts. */
    void enableMirroring() {
        mirroring = true;
    }

    /** Returns whether {@link #startSegment} would change the layout. */
    boolean hasOutdatedLayout() {
        return mirroring && !segments.getLast().isMirrored();
    }

    /** Seals the current segment, which makes it durable, and continues in a new one. */
    void startSegment() {
        removeDiscardedFiles();
        Segment previous = segments.peekLast();
        long number = previous == null ? 1 : previous.getNumber() + 1;
        if (previous != null) {
            previous.sync();
        }
        if (!spareNames.isEmpty()) {
            disk.rename(spareNames.remove(), getSegmentName(number));
        }
        segments.add(new Segment(number, disk.open(getSegmentName(number))));
        disk.syncDirectory();
        append(RaftRecord.newBuilder()
                .setPreviousSegmentLength(previous == null ? 0 : previous.getLength())
                .setMirrored(mirroring));
    }

    /**
     * Atomically replaces all records with those that {@code writer} passes to its argument. The old ones are readable until it
     * returns. The new segment's number leaves a gap, so a start discards the old segments as soon as it has its name.
     */
    void rewriteRecords(Consumer<Function<RaftRecord.Builder, Segment.Location>> writer) {
        long number = segments.getLast().getNumber() + 2;
        Segment replacement = new Segment(number, disk.open(REWRITE_FILE_NAME));
        append(replacement, RaftRecord.newBuilder().setPreviousSegmentLength(0).setMirrored(mirroring));
        writer.accept(record -> append(replacement, record));
        replacement.sync();
        // The records are acknowledged, so damage to them must be detectable from the rename on. The old log is damaged
        // anyway.
        syncedEnd.recordEnd(replacement);
        disk.rename(REWRITE_FILE_NAME, getSegmentName(number));
        disk.syncDirectory();
        segments.add(replacement);
        syncAndMark();
        // Neither a damaged file nor this one, whose size has no limit, becomes a spare.
        lastRestoredNumber = number;
        retireSegments(_ -> true);
    }

    /** Any thread may call this. */
    LogVerifier createVerifier() {
        synchronized (retirementLock) {
            return new LogVerifier(disk, segments, this::isRetired);
        }
    }

    private boolean isRetired(Segment segment) {
        synchronized (retirementLock) {
            return segment.isClosed();
        }
    }

    long getSegmentLength() {
        return segments.getLast().getLength();
    }

    Segment.Location append(RaftRecord.Builder builder) {
        return append(segments.getLast(), builder);
    }

    private Segment.Location append(Segment segment, RaftRecord.Builder builder) {
        RaftRecord record = builder.setSyncedLength(segment.getSyncedLength()).build();
        int size = Segment.getStoredSize(record);
        if (buffer.capacity() < size) {
            buffer = ByteBuffer.allocateDirect(
                    (int) Segment.alignToPage(Math.max(size, buffer.capacity() + buffer.capacity() / 2)));
        }
        synced = false;
        endRecorded &= record.hasVote() || record.hasPreviousSegmentLength();
        Segment.Location location = segment.append(record, buffer);
        mirror.addRecord(buffer.slice(0, size));
        return location;
    }

    boolean isSynced() {
        return synced;
    }

    void sync() {
        segments.getLast().sync();
        mirror.startBatch();
        synced = true;
    }

    /**
     * Syncs with the evidence by which the next start tells corruption from a torn write. That is a {@link BatchMirror}'s copy
     * if possible. Otherwise it is the {@link SyncedEndFile}, which takes a second sync, and also shows that a segment is missing.
     * A segment that is not mirrored gets a sync mark too, which is an empty, unsynced record.
     */
    void syncAndMark() {
        Segment segment = segments.getLast();
        if (!endRecorded && segment.isMirrored() && segment.getNumber() == recordedNumber) {
            endRecorded = mirror.tryWriteCopy(segment);
        }
        sync();
        if (!endRecorded) {
            syncedEnd.recordEnd(segment);
            recordedNumber = segment.getNumber();
        }
        if (!segment.isMirrored()) {
            append(RaftRecord.newBuilder());
        }
        synced = true;
        endRecorded = true;
    }

    /** Retires the oldest sealed segments, as long as they are {@code obsolete}. */
    void retireSegments(Predicate<Segment> obsolete) {
        while (segments.size() > 1 && obsolete.test(segments.getFirst())) {
            synchronized (retirementLock) {
                Segment segment = segments.removeFirst();
                segment.close();
                String name = getSegmentName(segment.getNumber());
                if (segment.getNumber() > lastRestoredNumber && spareNames.size() < MAX_SPARE_COUNT) {
                    disk.rename(name, name + SPARE_SUFFIX);
                    spareNames.add(name + SPARE_SUFFIX);
                } else {
                    disk.delete(name);
                }
            }
        }
    }

    /** Discards every record as corrupt. Call {@link #startSegment} before the next append. */
    void discardAll() {
        for (Segment segment : segments) {
            segment.close();
            discardedNumbers.add(segment.getNumber());
        }
        segments.clear();
        lastRestoredNumber = 0;
        corrupt = true;
    }

    /** Keeps each discarded segment that may have been synced under another name: it may hold the only copy of a block. */
    private void removeDiscardedFiles() {
        if (hasInterruptedRewrite) {
            disk.delete(REWRITE_FILE_NAME);
            hasInterruptedRewrite = false;
        }
        if (discardedNumbers.isEmpty() && !segments.isEmpty()) {
            return;
        }
        // In descending order, so that a crash leaves no gap after the valid segments.
        discardedNumbers.sort(Comparator.reverseOrder());
        for (long number : discardedNumbers) {
            if (number == lastRestoredNumber + 1 && !corrupt) {
                disk.delete(getSegmentName(number));
            } else {
                disk.rename(getSegmentName(number), createDiscardedName(number));
            }
        }
        discardedNumbers.clear();
        if (segments.isEmpty()) {
            // Numbering starts again, so the old records of a spare file could become valid.
            spareNames.forEach(disk::delete);
            spareNames.clear();
        }
        disk.syncDirectory();
    }

    private String createDiscardedName(long number) {
        List<String> usedNames = disk.listFiles();
        for (int copyNumber = 1; ; copyNumber++) {
            String name = getSegmentName(number) + "." + copyNumber + DISCARDED_SUFFIX;
            if (!usedNames.contains(name)) {
                return name;
            }
        }
    }

    /**
     * Returns the last run of consecutive segment numbers. Segments before a gap were retired, and reappear when power
     * fails before the directory is synced; they are discarded.
     */
    private List<Long> findSegmentNumbers() {
        List<Long> numbers = new ArrayList<>();
        for (String name : disk.listFiles()) {
            if (name.matches("[0-9]{16}\\" + SEGMENT_SUFFIX)) {
                long number = Long.parseLong(name.substring(0, name.indexOf('.')));
                if (!numbers.isEmpty() && numbers.getLast() != number - 1) {
                    discardedNumbers.addAll(numbers);
                    numbers.clear();
                }
                numbers.add(number);
            }
        }
        return numbers;
    }

    /** Returns false, and reads nothing, if the segment does not continue the records read so far. */
    private boolean readSegment(long number, BiConsumer<RaftRecord, Segment.Location> reader) {
        Segment segment = new Segment(number, disk.open(getSegmentName(number)));
        segment.sync();
        try (DiskFile device = disk.openUncached(getSegmentName(number))) {
            RaftRecord record = segment.readNext(device, 0);
            Segment previous = segments.peekLast();
            if (record == null || (previous != null && previous.getLength() != record.getPreviousSegmentLength())) {
                corrupt = record != null || segment.hasCorruptTail(device);
                segment.close();
                return false;
            }
            segments.add(segment);
            for (; record != null; record = segment.readNext(device, segment.getLength())) {
                reader.accept(record, segment.advance(record));
                if (record.getMirrored()) {
                    segment.loadCopies(device);
                    mirroring = true;
                }
            }
            segment.markSynced();
            return true;
        }
    }

    static String getSegmentName(long number) {
        return String.format(Locale.ROOT, "%016d%s", number, SEGMENT_SUFFIX);
    }
}
