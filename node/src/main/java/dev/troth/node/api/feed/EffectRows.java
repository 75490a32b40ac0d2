package dev.troth.node.api.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The feed's rows in the state store. Sequence numbers in keys are 8 bytes, big-endian. A key ends with the <em>last
 * </em> sequence number of its row, so one forward seek finds the row that covers a cursor.
 *
 * <pre>
 * 0x61                          the number of entries
 * 0x62, last                    an {@link EffectChunk}
 * 0x63, resource id, 0, last    the resource's sequence numbers in one checkpoint interval, as varint deltas
 * </pre>
 */
final class EffectRows {
    private static final byte COUNT_PREFIX = 0x61;
    private static final byte CHUNK_PREFIX = 0x62;
    private static final byte INDEX_PREFIX = 0x63;
    private static final int INDEX_ROWS_PER_SCAN = 16;
    private static final int MAX_VARINT_BYTES = 10;

    private final StateReader store;

    EffectRows(StateReader store) {
        this.store = store;
    }

    static EncodedRow encodeChunk(EffectChunk chunk) {
        return new EncodedRow(getChunkKey(chunk.getLastSequence()), chunk.getBytes());
    }

    static EncodedRow encodeCount(long count) {
        return new EncodedRow(
                new byte[] {COUNT_PREFIX},
                ByteBuffer.allocate(Long.BYTES).putLong(count).array());
    }

    static EncodedRow encodeIndex(String resourceId, long[] sequences) {
        byte[] buffer = new byte[sequences.length * MAX_VARINT_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        long previous = 0;
        try {
            for (long sequence : sequences) {
                output.writeUInt64NoTag(sequence - previous);
                previous = sequence;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedRow(getIndexKey(resourceId, previous), Arrays.copyOf(buffer, output.getTotalBytesWritten()));
    }

    long readCount() {
        byte[] count = store.get(new byte[] {COUNT_PREFIX});
        return count == null ? 0 : ByteBuffer.wrap(count).getLong();
    }

    /** Returns the chunk that holds the stored entry {@code sequence}. */
    EffectChunk readChunk(long sequence) {
        return readChunks(sequence, Long.MAX_VALUE, 1).getFirst();
    }

    /** Returns the first {@code limit} chunks whose last entry is in [{@code start}, {@code end}). */
    List<EffectChunk> readChunks(long start, long end, int limit) {
        return store.scan(getChunkKey(start), getChunkKey(end), limit).stream()
                .map(row -> new EffectChunk(getLastSequence(row), requireNonNull(row.value())))
                .toList();
    }

    /**
     * Offers the resource's sequence numbers in [{@code start}, {@code end}), until {@code selection} declines one.
     *
     * @param end the feed's count at some checkpoint, so that no row straddles it
     */
    void select(String resourceId, long start, long end, SequenceSelection selection) {
        long next = start;
        while (next < end) {
            List<EncodedRow> rows =
                    store.scan(getIndexKey(resourceId, next), getIndexKey(resourceId, end), INDEX_ROWS_PER_SCAN);
            for (EncodedRow row : rows) {
                if (!selectFromRow(row, start, selection)) {
                    return;
                }
            }
            next = rows.size() < INDEX_ROWS_PER_SCAN ? end : getLastSequence(rows.getLast()) + 1;
        }
    }

    private static boolean selectFromRow(EncodedRow row, long start, SequenceSelection selection) {
        CodedInputStream input = CodedInputStream.newInstance(requireNonNull(row.value()));
        long sequence = 0;
        try {
            while (!input.isAtEnd()) {
                sequence += input.readUInt64();
                if (sequence >= start && !selection.offer(sequence)) {
                    return false;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "the effect index row that ends at " + getLastSequence(row) + " is corrupt", e);
        }
        return true;
    }

    private static long getLastSequence(EncodedRow row) {
        return ByteBuffer.wrap(row.key()).getLong(row.key().length - Long.BYTES);
    }

    private static byte[] getChunkKey(long sequence) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(CHUNK_PREFIX)
                .putLong(sequence)
                .array();
    }

    private static byte[] getIndexKey(String resourceId, long sequence) {
        byte[] id = resourceId.getBytes(UTF_8);
        return ByteBuffer.allocate(2 + id.length + Long.BYTES)
                .put(INDEX_PREFIX)
                .put(id)
                .put((byte) 0)
                .putLong(sequence)
                .array();
    }
}
