package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Advances a {@link StateSum} from checkpoint to checkpoint. It does so under every rules version, so that activating the
 * one whose headers carry the sum needs no pass over the state. Thread-safe.
 */
public final class StateSumTracker {
    /** The row has the checkpoint's height and the sum. It follows the block executor's other rows. */
    private static final byte[] SUM_KEY = {0x43};

    /** Most rows that change did so in one of this many previous checkpoints, and need no read from the store. */
    private static final int MIN_RECENT_COUNT = 2;

    private final StateReader store;
    private final StateSum sum;

    /** The last checkpoints, newest first. They include all that the store may still lack. */
    private final Deque<CheckpointEntries> recent = new ArrayDeque<>();

    private final StateEntries entries = new StateEntries();
    private final EntryHashes removed = new EntryHashes(0);
    private final EntryHashes added = new EntryHashes(0);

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
        // The store may advance during the reads below, but only by rows that `recent` has too.
        ByteBuffer storedRow = readSumRow();
        long storedHeight = storedRow == null ? 0 : storedRow.getLong();
        while (recent.size() > MIN_RECENT_COUNT && recent.getLast().getHeight() <= storedHeight) {
            recent.removeLast();
        }
        recent.forEach(CheckpointEntries::beginSearch);
        var written = new CheckpointEntries(height, rows);
        for (EncodedRow row : rows) {
            if (Packs.isPacked(row.key())) {
                Packs.visitEntries(Objects.requireNonNull(row.value()), sum::addRow);
            } else {
                loadPreviousHashes(row.key());
                hashRow(row.key(), row.value(), added);
                sum.replaceEntries(removed, added);
                written.addRow(row.key(), added);
            }
        }
        recent.addFirst(written);
        byte[] lanes = sum.toBytes();
        return new EncodedRow(
                SUM_KEY.clone(),
                ByteBuffer.allocate(Long.BYTES + lanes.length)
                        .putLong(height)
                        .put(lanes)
                        .array());
    }

    /** Sets {@link #removed} to the entries of the row before this checkpoint. */
    private void loadPreviousHashes(byte[] key) {
        removed.clear();
        for (CheckpointEntries checkpoint : recent) {
            if (checkpoint.copyHashes(key, removed)) {
                return;
            }
        }
        hashRow(key, store.get(key), removed);
    }

    /** Sets {@code hashes} to the entries of a row. A null value means that the row does not exist. */
    private void hashRow(byte[] key, byte @Nullable [] value, EntryHashes hashes) {
        hashes.clear();
        if (value != null) {
            entries.hashEntries(key, value, hashes);
        }
    }

    private @Nullable ByteBuffer readSumRow() {
        byte[] value = store.get(SUM_KEY);
        return value == null ? null : ByteBuffer.wrap(value);
    }
}
