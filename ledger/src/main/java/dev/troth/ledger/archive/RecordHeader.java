package dev.troth.ledger.archive;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The fixed-size start of an archive record. Its own checksum covers its position in the file, so a scan can find the
 * next record after a damaged region.
 *
 * @param syncedHeight every block up to this height was durable when this record was written
 */
record RecordHeader(
        long position,
        long firstHeight,
        int blockCount,
        long syncedHeight,
        int compressedSize,
        int uncompressedSize,
        int payloadChecksum) {
    static final int SIZE = 40;
    static final int MAX_BLOCK_COUNT = 64;

    /** "TRB1". The digit is the format version. */
    private static final int MAGIC = 0x54524231;

    private static final int CHECKSUM_OFFSET = SIZE - Integer.BYTES;
    private static final long MAX_LZ4_RATIO = 255;

    /** Returns the header at {@code offset} in {@code bytes}, read from {@code position}, or null if it is invalid. */
    static @Nullable RecordHeader decode(ByteBuffer bytes, int offset, long position) {
        if (bytes.getInt(offset) != MAGIC
                || bytes.getInt(offset + CHECKSUM_OFFSET) != computeChecksum(bytes, offset, position)) {
            return null;
        }
        ByteBuffer fields = bytes.slice(offset + Integer.BYTES, CHECKSUM_OFFSET - Integer.BYTES);
        var header = new RecordHeader(
                position,
                fields.getLong(),
                fields.getInt(),
                fields.getLong(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt());
        boolean sizesValid = header.blockCount > 0
                && header.blockCount <= MAX_BLOCK_COUNT
                && header.compressedSize > 0
                && header.uncompressedSize >= 0
                && header.uncompressedSize <= header.compressedSize * MAX_LZ4_RATIO;
        return sizesValid ? header : null;
    }

    /** Writes this header at the start of {@code bytes}, without moving its position. */
    void encode(ByteBuffer bytes) {
        bytes.slice(0, SIZE)
                .putInt(MAGIC)
                .putLong(firstHeight)
                .putInt(blockCount)
                .putLong(syncedHeight)
                .putInt(compressedSize)
                .putInt(uncompressedSize)
                .putInt(payloadChecksum);
        bytes.putInt(CHECKSUM_OFFSET, computeChecksum(bytes, 0, position));
    }

    boolean containsHeight(long height) {
        return height >= firstHeight && height - firstHeight < blockCount;
    }

    long getEndPosition() {
        return position + SIZE + compressedSize;
    }

    private static int computeChecksum(ByteBuffer bytes, int offset, long position) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, position));
        checksum.update(bytes.slice(offset, CHECKSUM_OFFSET));
        return (int) checksum.getValue();
    }
}
