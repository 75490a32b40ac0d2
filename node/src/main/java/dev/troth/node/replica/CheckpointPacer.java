package dev.troth.node.replica;

import java.time.Duration;

/**
 * Decides which of a leader's blocks are checkpoints, for one term. The measurements are in journal/recovery-time.md.
 *
 * <p>A checkpoint is postponed while the previous one is being written, because its header needs that one's digest, and
 * the seal stage of every replica would wait. It is also postponed while a backlog of messages drains, because it would
 * store rounds that the rest of the backlog ends.
 */
final class CheckpointPacer {
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Bounds the changes in memory. Beyond it, {@link CheckpointWriter#isBehind} makes execution wait for the store. */
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(6).toNanos();

    /** 0 until the term's first block, which is always a checkpoint. */
    private long lastHeight;

    private long lastNanos;

    /**
     * @param storedHeight the last checkpoint in this replica's store
     * @param hasBacklog whether the block uses most of its budget for messages
     */
    boolean isDue(long nowNanos, long storedHeight, boolean hasBacklog) {
        long intervalNanos = storedHeight < lastHeight || hasBacklog ? MAX_INTERVAL_NANOS : MIN_INTERVAL_NANOS;
        return lastHeight == 0 || nowNanos - lastNanos >= intervalNanos;
    }

    void onProposed(long nowNanos, long height) {
        lastHeight = height;
        lastNanos = nowNanos;
    }
}
