package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of each block in a segment's log file. A position is only a hint, which the record's header confirms, so
 * the index file needs neither a checksum nor a sync. Thread-safe.
 */
final class SegmentIndex {
    private final Segment segment;

    /** Grows on demand. */
    private long[] positions = new long[0];

    private final BitSet presentSlots = new BitSet();

    /** Of several records for one height the last one counts, because a repair appends. */
    SegmentIndex(Segment segment, List<RecordHeader> headers) {
        this.segment = segment;
        headers.forEach(this::add);
    }

    static long readPosition(DiskFile indexFile, Segment segment, long height) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES);
        indexFile.read((long) segment.getSlot(height) * Long.BYTES, bytes);
        return bytes.getLong(0);
    }

    Segment getSegment() {
        return segment;
    }

    synchronized void add(RecordHeader header) {
        for (long height = header.firstHeight();
                header.containsHeight(height) && segment.containsHeight(height);
                height++) {
            int slot = segment.getSlot(height);
            if (slot >= positions.length) {
                positions = Arrays.copyOf(positions, Math.min(2 * (slot + 1), segment.blockCount()));
            }
            positions[slot] = header.position();
            presentSlots.set(slot);
        }
    }

    /** Returns 0 for a block that has no record. The header at that position then names another height. */
    synchronized long getPosition(long height) {
        int slot = segment.getSlot(height);
        return slot < positions.length ? positions[slot] : 0;
    }

    synchronized boolean hasRecord(long height) {
        return presentSlots.get(segment.getSlot(height));
    }

    /** Returns how many of the segment's blocks up to {@code maxHeight} have no record. */
    synchronized int countMissing(long maxHeight) {
        int slotCount = countSlots(maxHeight);
        return slotCount - presentSlots.get(0, slotCount).cardinality();
    }

    /** Returns the last consecutive blocks up to {@code maxHeight} that have no record, or null. */
    synchronized @Nullable HeightRange findLastMissing(long maxHeight) {
        int lastSlot = presentSlots.previousClearBit(countSlots(maxHeight) - 1);
        return lastSlot < 0
                ? null
                : new HeightRange(
                        segment.firstHeight() + presentSlots.previousSetBit(lastSlot) + 1,
                        segment.firstHeight() + lastSlot);
    }

    private int countSlots(long maxHeight) {
        return Math.clamp(maxHeight - segment.firstHeight() + 1, 0, segment.blockCount());
    }

    synchronized void write(DiskFile indexFile) {
        ByteBuffer bytes = ByteBuffer.allocate(positions.length * Long.BYTES);
        bytes.asLongBuffer().put(positions);
        indexFile.write(0, bytes);
    }
}
