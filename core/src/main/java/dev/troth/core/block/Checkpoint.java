package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.digest.StateSumTracker;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.RowSource;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that changed since the previous checkpoint, and the digest of the resulting state. The first caller of
 * either encodes, sorts and hashes the rows on its own thread. Thread-safe.
 */
public final class Checkpoint {
    private record Encoded(List<EncodedRow> rows, StateDigests digests) {}

    /** Takes the position of the value's length in the chained digest. */
    private static final int DELETED = -1;

    private final long height;
    private final Rules rules;
    private final StateDigests previous;
    private final StateSumTracker sumTracker;
    private final int sourceCount;
    private List<RowSource> sources;
    private @Nullable Encoded encoded;

    /** The previous checkpoint must have been encoded. */
    Checkpoint(long height, Rules rules, StateDigests previous, StateSumTracker sumTracker, List<RowSource> sources) {
        this.height = height;
        this.rules = rules;
        this.previous = previous;
        this.sumTracker = sumTracker;
        this.sources = sources;
        sourceCount = sources.size();
    }

    public long getHeight() {
        return height;
    }

    /** Returns a positive measure of the checkpoint's size, without encoding it. */
    public int getSourceCount() {
        return sourceCount;
    }

    /** Returns an unmodifiable list with distinct keys in ascending order. Write it to the store atomically. */
    public List<EncodedRow> getRows() {
        return encode().rows();
    }

    StateDigests getDigests() {
        return encode().digests();
    }

    private synchronized Encoded encode() {
        if (encoded == null) {
            List<EncodedRow> rows = collectRows();
            if (rules.has(Feature.LIVE_STATE_DIGEST)) {
                // The chained digest of version 1 covers even the deletion of an absent row.
                rows.removeIf(row -> row.isNewKey() && !row.isLazy() && row.value() == null);
                addPackHeaders(rows);
            }
            EncodedRow sumRow = sumTracker.applyCheckpoint(height, rules, rows);
            ByteString chained = Hashes.ZERO;
            if (!rules.has(Feature.WHOLE_STATE_DIGEST)) {
                chained = computeChainedDigest(rows);
                rows.add(ChainRows.encodeChainedDigest(chained));
            } else if (!previous.chained().equals(Hashes.ZERO)) {
                rows.add(ChainRows.deleteChainedDigest());
            }
            rows.add(sumRow);
            encoded =
                    new Encoded(Collections.unmodifiableList(rows), new StateDigests(chained, sumTracker.getDigest()));
            sources = List.of();
        }
        return encoded;
    }

    /** Of several rows with one key, the last counts. */
    private List<EncodedRow> collectRows() {
        // Actors change in long ascending runs, which the sort finds only if the rows of two tables do not alternate.
        SortedMap<Integer, List<EncodedRow>> rowsByTable = new TreeMap<>();
        Consumer<EncodedRow> output = row -> rowsByTable
                .computeIfAbsent(Byte.toUnsignedInt(row.key()[0]), _ -> new ArrayList<>())
                .add(row);
        sources.forEach(source -> source.encodeRows(output));
        List<EncodedRow> distinct = new ArrayList<>(sources.size());
        for (List<EncodedRow> rows : rowsByTable.values()) {
            rows.sort(EncodedRow.KEY_ORDER);
            for (EncodedRow row : rows) {
                if (!distinct.isEmpty() && Arrays.equals(distinct.getLast().key(), row.key())) {
                    distinct.removeLast();
                }
                distinct.add(row);
            }
        }
        return distinct;
    }

    private void addPackHeaders(List<EncodedRow> rows) {
        int packCount = 0;
        for (int index = 0; index < rows.size(); index++) {
            EncodedRow row = rows.get(index);
            if (Packs.isPacked(row.key())) {
                byte[] header = Table.PACK_HEADER.getKey("", height, packCount++);
                rows.set(
                        index,
                        new EncodedRow(row.key(), Packs.prependKey(header, Objects.requireNonNull(row.value()))));
            }
        }
    }

    private ByteString computeChainedDigest(List<EncodedRow> rows) {
        Hasher hasher =
                new Hasher().begin(HashDomain.STATE).put(previous.chained()).putLong(height);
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
