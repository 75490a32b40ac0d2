package dev.troth.core.digest;

import dev.troth.core.store.EncodedRow;
import java.util.Arrays;
import java.util.List;

/**
 * The hashes of the entries in each row that one checkpoint wrote, apart from packs. A deleted row has none. It consists
 * of four arrays, so the garbage collector traces nothing, and the rows are not retained. Not thread-safe.
 */
final class CheckpointEntries {
    private final long height;
    private final byte[] keys;
    private final EntryHashes hashes;
    // Each row's range of `keys` and of `hashes` ends where that of the next row starts.
    private final int[] keyOffsets;
    private final int[] hashIndexes;
    private int rowCount;

    /** The first row whose key is not below the last one searched for. */
    private int cursor;

    /** Has capacity for {@code rows}, and contains none yet. */
    CheckpointEntries(long height, List<EncodedRow> rows) {
        this.height = height;
        int keyBytes = 0;
        for (EncodedRow row : rows) {
            keyBytes = Math.addExact(keyBytes, row.key().length);
        }
        keys = new byte[keyBytes];
        hashes = new EntryHashes(rows.size() + rows.size() / 2);
        keyOffsets = new int[rows.size() + 1];
        hashIndexes = new int[rows.size() + 1];
    }

    long getHeight() {
        return height;
    }

    long getHeapBytes() {
        return (long) keys.length + hashes.getArray().length + 2L * Integer.BYTES * keyOffsets.length;
    }

    /** Requires that {@code key} is above the keys that were added before. */
    void addRow(byte[] key, EntryHashes rowHashes) {
        System.arraycopy(key, 0, keys, keyOffsets[rowCount], key.length);
        hashes.addRange(rowHashes, 0, rowHashes.size());
        keyOffsets[rowCount + 1] = keyOffsets[rowCount] + key.length;
        hashIndexes[rowCount + 1] = hashes.size();
        rowCount++;
    }

    /** Starts a series of calls to {@link #copyHashes} with ascending keys. */
    void beginSearch() {
        cursor = 0;
    }

    /** Returns whether the checkpoint wrote or deleted the row, and if so appends its hashes to {@code output}. */
    boolean copyHashes(byte[] key, EntryHashes output) {
        for (; cursor < rowCount; cursor++) {
            int order = Arrays.compareUnsigned(keys, keyOffsets[cursor], keyOffsets[cursor + 1], key, 0, key.length);
            if (order == 0) {
                output.addRange(hashes, hashIndexes[cursor], hashIndexes[cursor + 1]);
                return true;
            } else if (order > 0) {
                break;
            }
        }
        return false;
    }
}
