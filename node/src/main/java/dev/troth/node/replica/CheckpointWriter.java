package dev.troth.node.replica;

import dev.troth.core.block.Checkpoint;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.node.history.Projection;
import dev.troth.node.replica.archive.ArchivedHistory;
import dev.troth.node.runtime.Stages;
import dev.troth.node.transfer.StateTransfer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stores certified checkpoints in the background, each together with the projections' rows in one atomic write. The
 * archive is synced first, so the store never refers to a block that power loss can take from the archive.
 */
final class CheckpointWriter {
    private static final int MAX_PENDING_COUNT = 3;

    private final Stages stages;
    private final StateTransfer transfer;
    private final ArchivedHistory history;
    private final List<Projection> projections = new ArrayList<>();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile long storedHeight;

    CheckpointWriter(Stages stages, StateTransfer transfer, ArchivedHistory history) {
        this.stages = stages;
        this.transfer = transfer;
        this.history = history;
        this.storedHeight = history.getCertifiedHeight();
    }

    void addProjection(Projection projection) {
        projections.add(projection);
    }

    long getStoredHeight() {
        return storedHeight;
    }

    boolean isIdle() {
        return pendingCount.get() == 0;
    }

    /** The store holds an installed checkpoint at {@code height}. */
    void skipTo(long height) {
        storedHeight = height;
    }

    /** Returns whether execution should wait for the store. */
    boolean isBehind() {
        return pendingCount.get() >= MAX_PENDING_COUNT;
    }

    /** Call it on the publish executor, after the history and the projections have taken the checkpoint's block. */
    void write(Checkpoint checkpoint) {
        List<RowSource> projectionChanges =
                projections.stream().map(Projection::captureChanges).toList();
        pendingCount.incrementAndGet();
        stages.archive().execute(() -> {
            history.sync();
            stages.checkpoint().execute(() -> storeRows(checkpoint, projectionChanges));
        });
    }

    private void storeRows(Checkpoint checkpoint, List<RowSource> projectionChanges) {
        List<EncodedRow> rows = new ArrayList<>(checkpoint.getRows());
        projectionChanges.forEach(changes -> changes.encodeRows(rows::add));
        transfer.getStore().write(rows);
        long height = checkpoint.getHeight();
        transfer.onCheckpointStored(height);
        storedHeight = height;

        stages.publish().execute(() -> projections.forEach(projection -> projection.onStored(height)));
        pendingCount.decrementAndGet();
    }
}
