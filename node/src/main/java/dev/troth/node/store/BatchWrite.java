package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A write through the write-ahead log. Native memory holds all of it twice: in {@code batch} and in the memtable. */
record BatchWrite(RocksDB database, WriteOptions options, WriteBatch batch) implements AtomicWrite {
    @Override
    public void addRow(EncodedRow row) throws RocksDBException {
        byte[] value = row.value();
        if (value == null) {
            batch.delete(row.key());
        } else {
            batch.put(row.key(), value);
        }
    }

    @Override
    public void addMerge(byte[] key, byte[] operand) throws RocksDBException {
        batch.merge(key, operand);
    }

    @Override
    public void commit() throws RocksDBException {
        database.write(options, batch);
    }
}
