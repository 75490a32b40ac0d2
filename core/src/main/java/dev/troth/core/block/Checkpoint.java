package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that changed since the previous checkpoint, and the state digest that chains them to it. The first caller of
 * either encodes, sorts and hashes the rows on its own thread. Thread-safe.
 */
public final class Checkpoint {
    private record Encoded(List<EncodedRow> rows, ByteString digest) {}

    /** Takes the position of the value's length in the digest. */
    private static final int DELETED = -1;

    private final long height;
    private final ByteString previousDigest;
    private List<RowSource> sources;
    private @Nullable Encoded encoded;

    Checkpoint(long height, ByteString previousDigest, List<RowSource> sources) {
        this.height = height;
        this.previousDigest = previousDigest;
        this.sources = sources;
    }

    public long getHeight() {
        return height;
    }

    /** Returns an unmodifiable list with distinct keys in ascending order. Write it to the store atomically. */
    public List<EncodedRow> getRows() {
        return encode().rows();
    }

    /** Returns the {@code state_digest} of the next checkpoint block's header. */
    public ByteString getDigest() {
        return encode().digest();
    }

    private synchronized Encoded encode() {
        if (encoded == null) {
            List<EncodedRow> rows = collectRows();
            ByteString digest = computeDigest(rows);
            rows.add(ChainRows.encodeStateDigest(digest));
            encoded = new Encoded(Collections.unmodifiableList(rows), digest);
            sources = List.of();
        }
        return encoded;
    }

    /** Of several rows with one key, the last counts. */
    private List<EncodedRow> collectRows() {
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        rows.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
        List<EncodedRow> distinct = new ArrayList<>(rows.size() + 1);
        for (EncodedRow row : rows) {
            if (!distinct.isEmpty() && Arrays.equals(distinct.getLast().key(), row.key())) {
                distinct.removeLast();
            }
            distinct.add(row);
        }
        return distinct;
    }

    private ByteString computeDigest(List<EncodedRow> rows) {
        Hasher hasher = new Hasher().begin(HashDomain.STATE).put(previousDigest).putLong(height);
        for (EncodedRow row : rows) {
            hasher.putInt(row.key().length).put(row.key(), 0, row.key().length);
            byte[] value = row.value();
            if (value == null) {
                hasher.putInt(DELETED);
            } else {
                hasher.putInt(value.length).put(value, 0, value.length);
            }
        }
        return hasher.finish();
    }
}
