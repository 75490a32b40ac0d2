package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Detects a database that has lost a write batch and kept a later one. RocksDB treats a corrupt MANIFEST tail as a torn
 * write: it deletes the table files that the tail listed, and replays the newest write-ahead log over the remainder.
 *
 * <p>Each batch overwrites one key with its own number and adds 1 to another. The two values are equal only if the
 * database holds a prefix of the batches. Not thread-safe.
 */
final class BatchCounter {
    /** The built-in operator that adds little-endian 64-bit operands. The database must be opened with it. */
    static final String MERGE_OPERATOR = "uint64add";

    private static final byte[] LAST_NUMBER_KEY = {PackStore.KEY_PREFIX, 1};
    private static final byte[] COUNT_KEY = {PackStore.KEY_PREFIX, 2};

    private long lastNumber;

    /** Throws with the status {@code Corruption} if a batch before the last stored one is missing. */
    BatchCounter(RocksDB database) throws RocksDBException {
        lastNumber = decodeValue(database.get(LAST_NUMBER_KEY));
        long batchCount = decodeValue(database.get(COUNT_KEY));
        if (batchCount != lastNumber) {
            String message = "the database has " + batchCount + " of its " + lastNumber + " write batches";
            throw new RocksDBException(message, new Status(Status.Code.Corruption, Status.SubCode.None, message));
        }
    }

    /** The caller must write {@code batch}, or else write no later one. */
    void countBatch(AtomicWrite batch) throws RocksDBException {
        batch.addRow(new EncodedRow(LAST_NUMBER_KEY, encodeValue(++lastNumber)));
        batch.addMerge(COUNT_KEY, encodeValue(1));
    }

    private static byte[] encodeValue(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }

    private static long decodeValue(byte @Nullable [] value) {
        return value == null
                ? 0
                : ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).getLong();
    }
}
