package dev.troth.core.store;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Thread-safe reads of the rows that checkpoints have stored. Keys are ordered as unsigned bytes. The first byte of a
 * key names its owner: 0x01 to 0x3F the state machine, 0x40 to 0x4F the block executor, 0x50 and above a projection.
 * Of the state machine's keys, those from 0x30 are {@linkplain Packs packed}.
 */
public interface StateReader {
    byte @Nullable [] get(byte[] key);

    /** Returns the values in the order of {@code keys}, with null for an absent key. All or none are packed. */
    List<byte @Nullable []> getAll(List<byte[]> keys);

    /** Returns up to {@code limit} rows with keys in [{@code start}, {@code end}), in ascending order. */
    List<EncodedRow> scan(byte[] start, byte[] end, int limit);

    /** Visits every row with a key in [{@code start}, {@code end}), in ascending order. No key there may be packed. */
    default void visitRows(byte[] start, byte[] end, Consumer<EncodedRow> visitor) {
        // A row can have 5 MB.
        int pageSize = 32;
        for (byte[] pageStart = start; ; ) {
            List<EncodedRow> page = scan(pageStart, end, pageSize);
            page.forEach(visitor);
            if (page.size() < pageSize) {
                return;
            }
            pageStart = KeyRange.getSuccessor(page.getLast().key());
        }
    }

    long getPackCount();

    /** Packs are numbered from 0, in the order in which this store received them. */
    byte[] readPack(long packNumber);

    /** Announces reads of {@code keys} to a store that saves round trips by reading them together. */
    default void prefetchRows(List<byte[]> keys) {}

    /** Returns the same function for the life of the stored data. */
    KeyHasher getKeyHasher();
}
