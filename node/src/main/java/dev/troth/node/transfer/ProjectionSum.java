package dev.troth.node.transfer;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.MultisetHash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The sums of the projections' immediate rows and of their deferred rows, which no header covers. Each replica updates them
 * from its own execution, so a receiver can verify a copy against sums that two replicas share. Not thread-safe.
 */
final class ProjectionSum {
    /** The value is the checkpoint's height, and then {@link #toBytes}. */
    private static final byte[] KEY = {TransferRanges.PROJECTION_SUM_PREFIX};

    private final MultisetHash immediate;
    private final MultisetHash deferred;

    ProjectionSum() {
        immediate = new MultisetHash();
        deferred = new MultisetHash();
    }

    /** {@code lanes} is a result of {@link #toBytes}. */
    ProjectionSum(ByteString lanes) {
        immediate = MultisetHash.fromBytes(lanes.asReadOnlyByteBuffer());
        deferred =
                MultisetHash.fromBytes(lanes.substring(MultisetHash.BYTE_COUNT).asReadOnlyByteBuffer());
    }

    /** Reads every projection row if an earlier release has written the checkpoint at {@code height}. */
    static ProjectionSum loadSum(StateReader store, long height) {
        ByteString lanes = readLanes(store, height);
        if (!lanes.isEmpty()) {
            return new ProjectionSum(lanes);
        }
        var sum = new ProjectionSum();
        KeyRange.listRanges(TransferRanges::isProjection)
                .forEach(range -> store.visitRows(range.getStart(), range.getEnd(), sum::addRow));
        return sum;
    }

    /** Returns no bytes if {@code store} has no sum of the checkpoint at {@code height}. */
    static ByteString readLanes(StateReader store, long height) {
        return decodeLanes(store.get(KEY), height);
    }

    static ByteString decodeLanes(byte @Nullable [] value, long height) {
        return value == null
                        || value.length != Long.BYTES + 2 * MultisetHash.BYTE_COUNT
                        || Longs.fromByteArray(value) != height
                ? ByteString.EMPTY
                : ByteString.copyFrom(value, Long.BYTES, value.length - Long.BYTES);
    }

    /** Returns no bytes for empty {@code lanes}. */
    static ByteString computeDigest(ByteString lanes) {
        return lanes.isEmpty() ? lanes : Hashes.sha256(lanes);
    }

    static boolean isSumRow(EncodedRow row) {
        return Arrays.equals(row.key(), KEY);
    }

    /** Adds a row that did not exist. */
    void addRow(EncodedRow row) {
        byte[] value = row.value();
        if (value != null) {
            (TransferRanges.isDeferred(row.key()) ? deferred : immediate).add(hashRow(row.key(), value), 0);
        }
    }

    /** Call it before {@code store} receives {@code row}. A deferred row is written only once. */
    void applyChange(StateReader store, EncodedRow row) {
        if (TransferRanges.isProjection(row.key())) {
            byte[] previous = TransferRanges.isDeferred(row.key()) ? null : store.get(row.key());
            if (previous != null) {
                immediate.remove(hashRow(row.key(), previous), 0);
            }
            addRow(row);
        }
    }

    /** Returns the sum of the immediate rows alone. */
    ProjectionSum copyImmediatePart() {
        var copy = new ProjectionSum();
        copy.immediate.addAll(immediate);
        return copy;
    }

    ByteString toBytes() {
        return ByteString.copyFrom(Bytes.concat(immediate.toBytes(), deferred.toBytes()));
    }

    EncodedRow toRow(long height) {
        return new EncodedRow(
                KEY, Bytes.concat(Longs.toByteArray(height), toBytes().toByteArray()));
    }

    private static byte[] hashRow(byte[] key, byte[] value) {
        return Hashing.sha256()
                .newHasher()
                .putInt(key.length)
                .putBytes(key)
                .putBytes(value)
                .hash()
                .asBytes();
    }
}
