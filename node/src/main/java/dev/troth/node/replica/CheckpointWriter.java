package dev.troth.node.replica;

import dev.troth.core.block.Checkpoint;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.node.history.Projection;
import dev.troth.node.replica.archive.ArchivedHistory;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Stages;
import dev.troth.node.transfer.StateTransfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores certified checkpoints in the background, each together with the projections' rows in one atomic write. The
 * archive is synced first, so the store never refers to a block that power loss can take from the archive.
 */
final class CheckpointWriter {
    private static final int MAX_PENDING_COUNT = 3;

    private record Write(Checkpoint checkpoint, List<RowSource> projectionChanges) {}

    private final Environment environment;
    private final Stages stages;
    private final StateTransfer transfer;
    private final ArchivedHistory history;
    private final List<Projection> projections = new ArrayList<>();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final AtomicLong pendingSourceCount = new AtomicLong();
    private volatile long storedHeight;

    // The checkpoint executor's state.
    private final CheckpointJitter jitter;
    private @Nullable Write delayedWrite;

    CheckpointWriter(Environment environment, Stages stages, StateTransfer transfer, ArchivedHistory history) {
        this.environment = environment;
        jitter = new CheckpointJitter(environment.getRandom());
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

    /** Returns the size of the certified checkpoints that are not stored yet. */
    long getPendingSourceCount() {
        return pendingSourceCount.get();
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
    void write(Checkpoint checkpoint, long commonDeadlineMillis) {
        List<RowSource> projectionChanges =
                projections.stream().map(Projection::captureChanges).toList();
        pendingCount.incrementAndGet();
        pendingSourceCount.addAndGet(checkpoint.getSourceCount());
        stages.archive().execute(() -> {
            history.sync();
            stages.checkpoint()
                    .execute(() -> scheduleWrite(new Write(checkpoint, projectionChanges), commonDeadlineMillis));
        });
    }

    private void scheduleWrite(Write write, long commonDeadlineMillis) {
        long height = write.checkpoint().getHeight();
        long untilClosingMillis = commonDeadlineMillis == 0
                ? -1
                : Math.max(
                        0,
                        commonDeadlineMillis - CheckpointPacer.DEADLINE_LEAD.toMillis() - environment.getWallMillis());
        long delayNanos = jitter.drawDelayNanos(
                write.checkpoint().getSourceCount(), environment.getMonotonicNanos(), untilClosingMillis);
        runDelayedWrite(height);
        delayedWrite = write;
        if (delayNanos == 0) {
            runDelayedWrite(height);
        } else {
            stages.checkpoint().schedule(Duration.ofNanos(delayNanos), () -> runDelayedWrite(height));
        }
    }

    private void runDelayedWrite(long maxHeight) {
        Write write = delayedWrite;
        if (write != null && write.checkpoint().getHeight() <= maxHeight) {
            delayedWrite = null;
            long startNanos = environment.getMonotonicNanos();
            BlockStageEvent event = BlockStageEvent.beginStage("checkpoint");
            storeRows(write.checkpoint(), write.projectionChanges());
            event.endStage(write.checkpoint().getHeight());
            jitter.recordWrite(write.checkpoint().getSourceCount(), environment.getMonotonicNanos() - startNanos);
        }
    }

    private void storeRows(Checkpoint checkpoint, List<RowSource> projectionChanges) {
        List<EncodedRow> rows = new ArrayList<>(checkpoint.getRows());
        projectionChanges.forEach(changes -> changes.encodeRows(rows::add));
        long height = checkpoint.getHeight();
        transfer.storeCheckpoint(height, rows);
        storedHeight = height;

        stages.publish().execute(() -> projections.forEach(projection -> projection.onStored(height)));
        pendingSourceCount.addAndGet(-checkpoint.getSourceCount());
        pendingCount.decrementAndGet();
    }
}
