package dev.troth.node.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RetainedSnapshotsTest {
    private static final String READER_ID = "replica-3";
    private static final int VALUE_BYTES = 1_000;

    private final ReadThroughStore store = new ReadThroughStore(new MemoryStateStore());
    private RetainedSnapshots snapshots = new RetainedSnapshots(store, () -> 0);

    @Test
    void keepsTheUndoLogOfAnAbsentReaderUntilItExceedsHalfOfTheFreeSpace() {
        for (int index = 2; index <= 20; index++) {
            store.write(List.of(new EncodedRow(createKey(index), new byte[VALUE_BYTES])));
        }
        storeCheckpoint(1);
        snapshots.makeDurable(1, READER_ID);
        for (int height = 2; height <= 8; height++) {
            storeCheckpoint(height);
        }
        snapshots = new RetainedSnapshots(store, () -> 0);
        snapshots.restoreSnapshots(List.of(READER_ID));
        storeCheckpoint(9);
        storeCheckpoint(10);
        assertThat(readFirstSnapshot()).hasSize(VALUE_BYTES);

        storeCheckpoint(11);

        assertThat(readFirstSnapshot()).isNull();
        assertThat(store.scan(new byte[] {TransferRanges.FIRST_LOCAL_PREFIX}, new byte[] {Byte.MAX_VALUE}, 1))
                .isEmpty();
    }

    private byte @Nullable [] readFirstSnapshot() {
        return snapshots.readSnapshot(1, /* needsLiveState= */ false, reader -> reader.get(createKey(2)));
    }

    /** Replaces one value. The free space is twice that of 10 values. */
    private void storeCheckpoint(int height) {
        List<EncodedRow> rows = List.of(new EncodedRow(createKey(height), new byte[1]));
        snapshots.addCheckpoint(height, null);
        snapshots.recordChanges(rows);
        store.write(rows);
        snapshots.retainSnapshot(height);
        snapshots.closeExpiredSnapshots(_ -> true);
        snapshots.limitUndoLogs(() -> 20 * VALUE_BYTES);
    }

    /** Returns a key of the effect feed, which a transfer defers. */
    private static byte[] createKey(int index) {
        return new byte[] {0x62, (byte) index};
    }
}
