package dev.troth.node.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateSnapshot;
import dev.troth.core.store.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Stores the values that changed deferred rows had at the checkpoint {@code height}, so that a source can serve that history
 * after a restart. Packs need only their count.
 *
 * <pre>
 * 0x7E, 0, height         the pack count and, except from release 0.4.0, the size; exists while the log is complete
 * 0x7E, 1, height, key    empty if the row was absent, or else 1 and its value
 * </pre>
 */
record UndoLog(StateStore store, long height) {
    private static final byte[] HEADER_PREFIX = {TransferRanges.FIRST_LOCAL_PREFIX, 0};
    private static final byte[] ROW_PREFIX = {TransferRanges.FIRST_LOCAL_PREFIX, 1};
    private static final int MAX_BATCH_BYTES = 16 << 20;
    private static final int MAX_DELETION_COUNT = 65_536;

    static List<UndoLog> listLogs(StateStore store) {
        return store.scan(HEADER_PREFIX, ROW_PREFIX, Integer.MAX_VALUE).stream()
                .map(row -> new UndoLog(store, Longs.fromByteArray(removePrefix(row.key(), HEADER_PREFIX.length))))
                .toList();
    }

    /** {@code checkpoint} is the state at {@code height}. */
    void saveRows(StateReader checkpoint, Collection<byte[]> keys) {
        List<EncodedRow> batch = new ArrayList<>();
        long batchBytes = 0;
        for (byte[] key : keys) {
            if (store.get(getRowKey(key)) == null) {
                byte[] value = checkpoint.get(key);
                byte[] encoded = value == null ? new byte[0] : Bytes.concat(new byte[] {1}, value);
                batch.add(new EncodedRow(getRowKey(key), encoded));
                batchBytes += batch.getLast().key().length + encoded.length;
            }
            if (batchBytes >= MAX_BATCH_BYTES) {
                writeBatch(batch, batchBytes);
                batch = new ArrayList<>();
                batchBytes = 0;
            }
        }
        if (!batch.isEmpty()) {
            writeBatch(batch, batchBytes);
        }
    }

    /** Returns the bytes of the keys and values that were saved after {@link #markComplete}. */
    long getSizeBytes() {
        byte[] header = store.get(getHeaderKey());
        return header == null || header.length == Long.BYTES
                ? 0
                : Longs.fromByteArray(removePrefix(header, Long.BYTES));
    }

    private void writeBatch(List<EncodedRow> batch, long batchBytes) {
        byte[] header = store.get(getHeaderKey());
        if (header != null) {
            batch.add(new EncodedRow(
                    getHeaderKey(),
                    Bytes.concat(Arrays.copyOf(header, Long.BYTES), Longs.toByteArray(getSizeBytes() + batchBytes))));
        }
        store.write(batch);
    }

    /** Requires that every deferred row that has changed since {@code height} is saved. */
    void markComplete(long packCount) {
        store.write(List.of(new EncodedRow(getHeaderKey(), Longs.toByteArray(packCount))));
        store.sync();
    }

    /** The log of a reader that was absent for days does not fit in one batch. */
    void deleteRows() {
        List<EncodedRow> deletions = new ArrayList<>(List.of(new EncodedRow(getHeaderKey(), null)));
        store.visitRows(getRowKey(new byte[] {0}), getRowKey(new byte[] {Byte.MAX_VALUE}), row -> {
            deletions.add(new EncodedRow(row.key(), null));
            if (deletions.size() == MAX_DELETION_COUNT) {
                store.write(List.copyOf(deletions));
                deletions.clear();
            }
        });
        store.write(deletions);
    }

    /** Returns the deferred rows and packs as of {@code height}. Its other rows are current. */
    StateSnapshot openSnapshot() {
        long packCount = Longs.fromByteArray(requireNonNull(store.get(getHeaderKey())));
        return new RestoredSnapshot(this, store.openSnapshot(packCount));
    }

    private byte[] getHeaderKey() {
        return Bytes.concat(HEADER_PREFIX, Longs.toByteArray(height));
    }

    private byte[] getRowKey(byte[] key) {
        return Bytes.concat(ROW_PREFIX, Longs.toByteArray(height), key);
    }

    private static byte @Nullable [] decodeValue(byte[] encoded) {
        return encoded.length == 0 ? null : removePrefix(encoded, 1);
    }

    private static byte[] removePrefix(byte[] bytes, int length) {
        return Arrays.copyOfRange(bytes, length, bytes.length);
    }

    private record RestoredSnapshot(UndoLog log, StateSnapshot current) implements StateSnapshot {
        @Override
        public byte @Nullable [] get(byte[] key) {
            byte[] saved = TransferRanges.isDeferred(key) ? current.get(log.getRowKey(key)) : null;
            return saved == null ? current.get(key) : decodeValue(saved);
        }

        @Override
        public List<byte @Nullable []> getAll(List<byte[]> keys) {
            List<byte @Nullable []> values = new ArrayList<>();
            keys.forEach(key -> values.add(get(key)));
            return values;
        }

        @Override
        public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
            List<EncodedRow> rows = new ArrayList<>();
            for (byte[] next = start; rows.size() < limit; ) {
                List<EncodedRow> page = scanWithAbsentRows(next, end, limit - rows.size());
                if (page.isEmpty()) {
                    break;
                }
                page.stream().filter(row -> row.value() != null).forEach(rows::add);
                next = KeyRange.getSuccessor(page.getLast().key());
            }
            return rows;
        }

        private List<EncodedRow> scanWithAbsentRows(byte[] start, byte[] end, int limit) {
            Set<EncodedRow> rows = new TreeSet<>(EncodedRow.KEY_ORDER);
            for (EncodedRow saved : current.scan(log.getRowKey(start), log.getRowKey(end), limit)) {
                rows.add(new EncodedRow(
                        removePrefix(saved.key(), ROW_PREFIX.length + Long.BYTES),
                        decodeValue(requireNonNull(saved.value()))));
            }
            rows.addAll(current.scan(start, end, limit));
            return rows.stream().limit(limit).toList();
        }

        @Override
        public long getPackCount() {
            return current.getPackCount();
        }

        @Override
        public byte[] readPack(long packNumber) {
            return current.readPack(packNumber);
        }

        @Override
        public KeyHasher getKeyHasher() {
            return current.getKeyHasher();
        }

        @Override
        public void close() {
            current.close();
        }
    }
}
