package dev.troth.core.digest;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.protocol.Mutation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Advances the sum of one part of the state from checkpoint to checkpoint. Not thread-safe. */
final class RowSumTracker {
    /** Most rows that change did so in one of this many previous checkpoints, and need no read from the store. */
    private static final int MIN_RECENT_COUNT = 2;

    // Older ones are kept within these limits, because a warning changes a round's rows 15 s after its outcome.
    private static final int MAX_RECENT_COUNT = 10;
    private static final long MAX_RECENT_BYTES = 32 << 20;

    private final StateReader store;
    private final RowSum sum;

    /** The last checkpoints, newest first. They include all that the store may still lack. */
    private final Deque<CheckpointEntries> recent = new ArrayDeque<>();

    private final EntryHashes removed = new EntryHashes(0);
    private final EntryHashes added = new EntryHashes(0);

    RowSumTracker(StateReader store, RowSum sum) {
        this.store = store;
        this.sum = sum;
    }

    RowSum getSum() {
        return sum;
    }

    /** @param rows with distinct keys in ascending order, and without packs */
    void applyRows(long height, long storedHeight, List<EncodedRow> rows) {
        // The store may advance during the reads below, but only by rows that `recent` has too.
        while (recent.size() > MIN_RECENT_COUNT
                && recent.getLast().getHeight() <= storedHeight
                && (recent.size() > MAX_RECENT_COUNT
                        || recent.stream()
                                        .mapToLong(CheckpointEntries::getHeapBytes)
                                        .sum()
                                > MAX_RECENT_BYTES)) {
            recent.removeLast();
        }
        recent.forEach(CheckpointEntries::beginSearch);
        var written = new CheckpointEntries(height, rows);
        for (EncodedRow row : rows) {
            removed.clear();
            if (!row.isNewKey()) {
                loadPreviousHashes(row.key());
            }
            sum.hashRow(row.key(), row.value(), added);
            sum.replaceEntries(removed, added);
            written.addRow(row.key(), added);
        }
        if (!Mutation.DIGEST_OF_STALE_ROW.isActive()) {
            recent.addFirst(written);
        }
    }

    /** Fills {@link #removed} with the entries of the row before this checkpoint. */
    private void loadPreviousHashes(byte[] key) {
        for (CheckpointEntries checkpoint : recent) {
            if (checkpoint.copyHashes(key, removed)) {
                return;
            }
        }
        sum.hashRow(key, store.get(key), removed);
    }
}
