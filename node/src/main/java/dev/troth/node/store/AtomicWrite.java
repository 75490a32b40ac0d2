package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import java.io.IOException;
import org.rocksdb.RocksDBException;

/** Changes that the database applies together. */
interface AtomicWrite {
    /** Adds a put or a deletion, which replaces an earlier change of the same key. */
    void addRow(EncodedRow row) throws RocksDBException;

    /** Requires that no other change of this write has {@code key}. */
    void addMerge(byte[] key, byte[] operand) throws RocksDBException;

    /** The changes are durable when it returns. */
    void commit() throws RocksDBException, IOException;
}
