package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The position of each block in a segment's log file. A position is only a hint, which the record's header confirms, so
 * the index file needs neither a checksum nor a sync. Thread-safe.
 */
final class SegmentIndex {
    private final Segment segment;

    /** Grows on demand. */
    private long[] positions = new long[0];

    private final BitSet occupiedSlots = new BitSet();
    private long endPosition;

    /** Of several records for one height the last one counts, because a repair appends. */
    SegmentIndex(Segment segment, List<RecordHeader> headers) {
        this.segment = segment;
        headers.forEach(this::add);
    }

    /** Returns -1 if the index file is unreadable. */
    static long readPosition(DiskFile indexFile, Segment segment, long height) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
        try {
            indexFile.read((long) segment.getSlot(height) * Long.BYTES, bytes);
        } catch (UncheckedIOException ignored) {
            return -1;
        }
        return bytes.getLong(0);
    }

    Segment getSegment() {
        return segment;
    }

    synchronized void add(RecordHeader header) {
        for (long height = header.firstHeight();
                header.containsHeight(height) && segment.containsHeight(height);
                height++) {
            setRecord(height, header);
        }
        endPosition = Math.max(endPosition, header.getEndPosition());
    }

    synchronized boolean hasRecord(long height) {
        return occupiedSlots.get(segment.getSlot(height));
    }

    /** Returns the greatest end that a header states. That of a truncated record is beyond the end of the file. */
    synchronized long getEndPosition() {
        return endPosition;
    }

    /** Returns -1 for a block that has no record. */
    synchronized long getPosition(long height) {
        int slot = segment.getSlot(height);
        return occupiedSlots.get(slot) ? positions[slot] : -1;
    }

    /** Sets the position of one block, where {@link #add} sets that of each block of the record. */
    synchronized void setRecord(long height, RecordHeader header) {
        int slot = segment.getSlot(height);
        if (slot >= positions.length) {
            positions = Arrays.copyOf(positions, Math.min(2 * (slot + 1), segment.blockCount()));
        }
        positions[slot] = header.position();
        occupiedSlots.set(slot);
        endPosition = Math.max(endPosition, header.getEndPosition());
    }

    void write(DiskFile indexFile) {
        indexFile.write(0, encodePositions());
    }

    synchronized ByteBuffer encodePositions() {
        ByteBuffer bytes = ByteBuffer.allocate(positions.length * Long.BYTES);
        bytes.asLongBuffer().put(positions);
        return bytes;
    }
}
