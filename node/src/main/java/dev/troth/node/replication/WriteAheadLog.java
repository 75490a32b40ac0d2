package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.proto.RaftRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * A sequence of records in numbered segments. Opening it yields a prefix of what was written, which includes everything
 * synced unless the disk is corrupt. Retired segments are overwritten rather than deleted, because syncing a write that
 * does not extend its file needs no file system journal commit.
 */
final class WriteAheadLog {
    private static final String SEGMENT_SUFFIX = ".log";
    private static final String SPARE_SUFFIX = ".spare";
    private static final int MAX_SPARE_COUNT = 64;

    private final Disk disk;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final Deque<String> spareNames = new ArrayDeque<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private boolean corrupt;

    /** Passes the valid records to {@code reader}, in order. Call {@link #startSegment} before the first append. */
    WriteAheadLog(Disk disk, BiConsumer<RaftRecord, Segment.Location> reader) {
        this.disk = disk;
        disk.listFiles().stream().filter(name -> name.endsWith(SPARE_SUFFIX)).forEach(spareNames::add);
        boolean ended = false;
        for (long number : findSegmentNumbers()) {
            ended = ended || !readSegment(number, reader);
            if (ended) {
                disk.delete(getSegmentName(number));
            }
        }
        corrupt |= !segments.isEmpty() && segments.getLast().hasCorruptTail();
        if (segments.isEmpty()) {
            // Numbering starts again, so the old records of a spare file could become valid.
            deleteAll();
        }
        disk.syncDirectory();
    }

    /** Returns whether opening the log discarded records that had been durable. */
    boolean isCorrupt() {
        return corrupt;
    }

    /** Seals the current segment, which makes it durable, and continues in a new one. */
    void startSegment() {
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
        append(RaftRecord.newBuilder().setPreviousSegmentLength(previous == null ? 0 : previous.getLength()));
    }

    long getSegmentLength() {
        return segments.getLast().getLength();
    }

    Segment.Location append(RaftRecord.Builder builder) {
        Segment segment = segments.getLast();
        RaftRecord record = builder.setSyncedLength(segment.getSyncedLength()).build();
        int size = Segment.getStoredSize(record);
        if (buffer.capacity() < size) {
            buffer = ByteBuffer.allocateDirect(Math.max(size, buffer.capacity() + buffer.capacity() / 2));
        }
        return segment.append(record, buffer);
    }

    boolean isSynced() {
        return segments.getLast().getSyncedLength() == getSegmentLength();
    }

    void sync() {
        segments.getLast().sync();
    }

    /** Retires the oldest sealed segments, as long as they are {@code obsolete}. */
    void retireSegments(Predicate<Segment> obsolete) {
        while (segments.size() > 1 && obsolete.test(segments.getFirst())) {
            Segment segment = segments.removeFirst();
            segment.close();
            String name = getSegmentName(segment.getNumber());
            if (spareNames.size() < MAX_SPARE_COUNT) {
                disk.rename(name, name + SPARE_SUFFIX);
                spareNames.add(name + SPARE_SUFFIX);
            } else {
                disk.delete(name);
            }
        }
    }

    /** Deletes every file. Call {@link #startSegment} before the next append. */
    void deleteAll() {
        segments.forEach(Segment::close);
        segments.clear();
        spareNames.clear();
        disk.listFiles().forEach(disk::delete);
        disk.syncDirectory();
    }

    /**
     * Returns the last run of consecutive segment numbers. Segments before a gap were retired, and reappear when power
     * fails before the directory is synced; they are deleted.
     */
    private List<Long> findSegmentNumbers() {
        List<Long> numbers = new ArrayList<>();
        for (String name : disk.listFiles()) {
            if (name.matches("[0-9]{16}\\" + SEGMENT_SUFFIX)) {
                long number = Long.parseLong(name.substring(0, name.indexOf('.')));
                if (!numbers.isEmpty() && numbers.getLast() != number - 1) {
                    numbers.forEach(retired -> disk.delete(getSegmentName(retired)));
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
        RaftRecord record = segment.read(0);
        Segment previous = segments.peekLast();
        if (record == null || (previous != null && previous.getLength() != record.getPreviousSegmentLength())) {
            corrupt = record != null || segment.hasCorruptTail();
            segment.close();
            return false;
        }
        segments.add(segment);
        for (; record != null; record = segment.read(segment.getLength())) {
            reader.accept(record, segment.advance(record));
        }
        return true;
    }

    static String getSegmentName(long number) {
        return String.format(Locale.ROOT, "%016d%s", number, SEGMENT_SUFFIX);
    }
}
