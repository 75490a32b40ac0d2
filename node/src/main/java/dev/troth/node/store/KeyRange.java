package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** The keys of a database in [{@code start}, {@code end}). */
@SuppressWarnings("ArrayRecordComponent") // RocksDB takes arrays.
record KeyRange(byte[] start, byte[] end) {
    /** Keys that share a longer prefix stay in one part. */
    private static final int MAX_PREFIX_BYTES = 160;

    /** Reads the range once, in order, and so bypasses the cache. */
    void visitRows(RocksDB database, Consumer<EncodedRow> visitor) throws RocksDBException {
        try (var upperBound = new Slice(end);
                var options = new ReadOptions().setIterateUpperBound(upperBound).setFillCache(false);
                var iterator = database.newIterator(options)) {
            for (iterator.seek(start); iterator.isValid(); iterator.next()) {
                visitor.accept(new EncodedRow(iterator.key(), iterator.value()));
            }
            iterator.status();
        }
    }

    /** Returns consecutive parts that each take about {@code partBytes} in table files. */
    List<KeyRange> split(RocksDB database, long partBytes) {
        List<KeyRange> parts = new ArrayList<>();
        KeyRange rest = this;
        while (rest.estimateBytes(database) > 2 * partBytes) {
            byte[] boundary = rest.findBoundary(database, partBytes);
            if (Arrays.compareUnsigned(rest.start, boundary) >= 0 || Arrays.compareUnsigned(boundary, end) >= 0) {
                break;
            }
            parts.add(new KeyRange(rest.start, boundary));
            rest = new KeyRange(boundary, end);
        }
        parts.add(rest);
        return parts;
    }

    /** Bisects the keys, as numbers, for one that has between one and two times {@code minBytes} before it. */
    private byte[] findBoundary(RocksDB database, long minBytes) {
        BigInteger low = toNumber(start);
        BigInteger high = toNumber(end);
        while (high.subtract(low).compareTo(BigInteger.ONE) > 0) {
            BigInteger middle = low.add(high).shiftRight(1);
            long bytes = new KeyRange(start, toKey(middle)).estimateBytes(database);
            if (bytes < minBytes) {
                low = middle;
            } else if (bytes > 2 * minBytes) {
                high = middle;
            } else {
                return toKey(middle);
            }
        }
        return toKey(high);
    }

    private long estimateBytes(RocksDB database) {
        try (var first = new Slice(start);
                var limit = new Slice(end)) {
            return database.getApproximateSizes(List.of(new Range(first, limit)), SizeApproximationFlag.INCLUDE_FILES)[
                    0];
        }
    }

    /** The leading 1 gives every number the same length. */
    private static BigInteger toNumber(byte[] key) {
        return new BigInteger(1, Arrays.copyOf(key, MAX_PREFIX_BYTES)).setBit(MAX_PREFIX_BYTES * Byte.SIZE);
    }

    private static byte[] toKey(BigInteger number) {
        return Arrays.copyOfRange(number.toByteArray(), 1, 1 + MAX_PREFIX_BYTES);
    }
}
