package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances a {@link StateSum} from checkpoint to checkpoint. It does so under every rules version, so that activating the
 * one whose headers carry the sum needs no pass over the state. Thread-safe.
 */
public final class StateSumTracker {
    /** The row has the checkpoint's height and the sum. It follows the block executor's other rows. */
    private static final byte[] SUM_KEY = {0x43};

    /** @param rows ascending by key, without packs */
    private record Changes(long height, List<EncodedRow> rows) {}

    private final StateReader store;
    private final StateSum sum;

    /** The checkpoints that the store may still lack, newest first. */
    private final Deque<Changes> unstored = new ArrayDeque<>();

    /** Reads all of {@code store} if its checkpoint, at {@code loadedHeight}, was written by release 0.1.0. */
    public StateSumTracker(StateReader store, long loadedHeight) {
        this.store = store;
        ByteBuffer row = readSumRow();
        if (loadedHeight == 0) {
            sum = new StateSum();
        } else if (row != null && row.getLong() == loadedHeight) {
            sum = StateSum.fromBytes(row);
        } else {
            sum = StateSum.computeSum(store);
        }
    }

    /** Returns the digest of the last applied or loaded checkpoint. */
    public synchronized ByteString getDigest() {
        return sum.getDigest();
    }

    /**
     * Call it for each checkpoint in turn, before the store receives that checkpoint.
     *
     * @param rows with distinct keys in ascending order
     * @return the row to store with them
     */
    public synchronized EncodedRow applyCheckpoint(long height, List<EncodedRow> rows) {
        // The store may advance during the reads below, but only by rows that `unstored` has too.
        ByteBuffer storedRow = readSumRow();
        long storedHeight = storedRow == null ? 0 : storedRow.getLong();
        unstored.removeIf(changes -> changes.height() <= storedHeight);
        List<EncodedRow> unpacked = new ArrayList<>(rows.size());
        for (EncodedRow row : rows) {
            byte[] value = row.value();
            if (value != null && Packs.isPacked(row.key())) {
                Packs.visitEntries(value, entry -> sum.replaceRow(entry.key(), null, entry.value()));
            } else {
                sum.replaceRow(row.key(), findPreviousValue(row), value);
                unpacked.add(row);
            }
        }
        unstored.addFirst(new Changes(height, unpacked));
        byte[] lanes = sum.toBytes();
        return new EncodedRow(
                SUM_KEY.clone(),
                ByteBuffer.allocate(Long.BYTES + lanes.length)
                        .putLong(height)
                        .put(lanes)
                        .array());
    }

    private byte @Nullable [] findPreviousValue(EncodedRow row) {
        for (Changes changes : unstored) {
            int index = Collections.binarySearch(changes.rows(), row, EncodedRow.KEY_ORDER);
            if (index >= 0) {
                return changes.rows().get(index).value();
            }
        }
        return store.get(row.key());
    }

    private @Nullable ByteBuffer readSumRow() {
        byte[] value = store.get(SUM_KEY);
        return value == null ? null : ByteBuffer.wrap(value);
    }
}
