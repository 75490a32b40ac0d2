package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.MultisetHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Advances a {@link StateSum} from checkpoint to checkpoint. It also tracks the sums of later rules versions, so that an
 * activation needs no pass over the state. Thread-safe.
 */
public final class StateSumTracker {
    private final StateReader store;
    private final RowSumTracker live;
    private final RowSumTracker history;

    /** The live state in the entries of versions 2 and 3. Null from the first checkpoint of version 4. */
    private @Nullable RowSumTracker undividedLive;

    /** Reads the live state if the checkpoint at {@code loadedHeight} precedes version 4, and all rows if release 0.1.0 wrote it. */
    public StateSumTracker(StateReader store, long loadedHeight) {
        this.store = store;
        StoredSum stored = StoredSum.readFrom(store);
        StateSum sum = stored != null && stored.height() == loadedHeight ? stored.sum() : StateSum.computeSum(store);
        ByteBuffer lanes = sum.lanes().asReadOnlyByteBuffer();
        RowSum liveSum = RowSum.createLiveSum();
        RowSum historySum = RowSum.createHistorySum();
        if (sum.isDivided()) {
            liveSum.getHash().addAll(MultisetHash.fromBytes(lanes));
            lanes.position(lanes.position() + MultisetHash.BYTE_COUNT);
        } else {
            RowSum undividedSum = RowSum.createHistorySum();
            StateSum.visitRanges(store, StateParts.LIVE_RANGES, row -> {
                liveSum.addRow(row);
                undividedSum.addRow(row);
            });
            historySum.getHash().removeAll(undividedSum.getHash());
            undividedLive = new RowSumTracker(store, undividedSum);
        }
        historySum.getHash().addAll(MultisetHash.fromBytes(lanes));
        live = new RowSumTracker(store, liveSum);
        history = new RowSumTracker(store, historySum);
    }

    /** Returns the digest of the last applied or loaded checkpoint. */
    public synchronized ByteString getDigest() {
        return getSum().getDigest();
    }

    /**
     * Call it for each checkpoint in turn, before the store receives that checkpoint.
     *
     * @param rows with distinct keys in ascending order
     * @return the row to store with them
     */
    public synchronized EncodedRow applyCheckpoint(long height, Rules rules, List<EncodedRow> rows) {
        List<EncodedRow> liveRows = new ArrayList<>();
        List<EncodedRow> historyRows = new ArrayList<>();
        for (EncodedRow row : rows) {
            if (Packs.isPacked(row.key())) {
                history.getSum().addRow(row);
            } else {
                (StateParts.isHistoryRow(row.key()) ? historyRows : liveRows).add(row);
            }
        }
        StoredSum stored = StoredSum.readFrom(store);
        long storedHeight = stored == null ? 0 : stored.height();
        store.prefetchRows(historyRows.stream().map(EncodedRow::key).toList());
        history.applyRows(height, storedHeight, historyRows);
        live.applyRows(height, storedHeight, liveRows);
        if (rules.has(Feature.LIVE_STATE_DIGEST)) {
            undividedLive = null;
        } else {
            Objects.requireNonNull(undividedLive).applyRows(height, storedHeight, liveRows);
        }
        return new StoredSum(height, getSum()).toRow();
    }

    private StateSum getSum() {
        if (undividedLive == null) {
            return new StateSum(live.getSum().toBytes().concat(history.getSum().toBytes()));
        }
        RowSum total = RowSum.createHistorySum();
        total.getHash().addAll(undividedLive.getSum().getHash());
        total.getHash().addAll(history.getSum().getHash());
        return new StateSum(total.toBytes());
    }
}
