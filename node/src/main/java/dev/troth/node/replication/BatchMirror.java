package dev.troth.node.replication;

import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a second copy of a batch, which is the records between two syncs, so that one sync makes both durable. Damage to
 * either copy then differs from a torn write. The copies alternate between two slots after the first page of the segment, so
 * a torn write spares the previous batch's. A slot is a checksum, the batch's position and size, and its records.
 */
final class BatchMirror {
    private static final int SLOT_COUNT = 2;
    private static final int SLOT_BYTES = 128 << 10;
    private static final int POSITION_OFFSET = Integer.BYTES;
    private static final int SIZE_OFFSET = POSITION_OFFSET + Long.BYTES;
    private static final int HEADER_BYTES = SIZE_OFFSET + Integer.BYTES;

    /** The position of a mirrored segment's second record. */
    static final long SLOTS_END = getSlotPosition(SLOT_COUNT);

    private final ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
    private long batchBytes;
    private int slotIndex;

    /** The records from {@code start} to {@code end} have a copy at {@code copyStart}. */
    record Copy(long start, long end, long copyStart) {}

    /** Returns the intact copies in {@code source}, which is a handle on the file of {@code segment}. */
    static List<Copy> readCopies(Segment segment, DiskFile source) {
        List<Copy> copies = new ArrayList<>();
        for (int index = 0; index < SLOT_COUNT; index++) {
            ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES);
            segment.readBytes(source, getSlotPosition(index), bytes);
            int size = bytes.getInt(SIZE_OFFSET);
            if (size > 0 && size <= SLOT_BYTES - HEADER_BYTES && bytes.getInt(0) == computeChecksum(segment, bytes)) {
                long start = bytes.getLong(POSITION_OFFSET);
                copies.add(new Copy(start, start + size, getSlotPosition(index) + HEADER_BYTES));
            }
        }
        return List.copyOf(copies);
    }

    void addRecord(ByteBuffer storedRecord) {
        int size = storedRecord.limit();
        if (HEADER_BYTES + batchBytes + size <= SLOT_BYTES) {
            slot.put(HEADER_BYTES + (int) batchBytes, storedRecord, 0, size);
        }
        batchBytes += size;
    }

    /** Copies the batch with which {@code segment} ends. Returns false, and writes nothing, if it is empty or exceeds a slot. */
    boolean tryWriteCopy(Segment segment) {
        if (batchBytes == 0 || HEADER_BYTES + batchBytes > SLOT_BYTES) {
            return false;
        }
        slot.putLong(POSITION_OFFSET, segment.getLength() - batchBytes).putInt(SIZE_OFFSET, (int) batchBytes);
        slot.putInt(0, computeChecksum(segment, slot));
        segment.writeBytes(
                getSlotPosition(slotIndex), slot.slice(0, (int) Segment.alignToPage(HEADER_BYTES + batchBytes)));
        slotIndex = (slotIndex + 1) % SLOT_COUNT;
        return true;
    }

    void startBatch() {
        batchBytes = 0;
    }

    private static long getSlotPosition(int index) {
        return Segment.PAGE_BYTES + (long) index * SLOT_BYTES;
    }

    private static int computeChecksum(Segment segment, ByteBuffer slot) {
        return segment.computeChecksum(
                slot.slice(POSITION_OFFSET, HEADER_BYTES - POSITION_OFFSET + slot.getInt(SIZE_OFFSET)));
    }
}
