package dev.troth.node.replica;

import java.time.Duration;

/**
 * Decides which of a leader's blocks are checkpoints, for one term. A checkpoint block's header needs the previous
 * checkpoint's digest, so proposing one while that is still being written stalls the seal stage of every replica. The
 * measurements are in journal/recovery-time.md.
 */
final class CheckpointPacer {
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Bounds the changes in memory. Beyond it, {@link CheckpointWriter#isBehind} makes execution wait for the store. */
    private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(6).toNanos();

    /** The interval is this multiple of a checkpoint's duration. A longer one writes each live round less often. */
    private static final int INTERVAL_PER_DURATION = 12;

    private boolean inBurst;

    /** 0 until the term's first block, which is always a checkpoint. */
    private long lastHeight;

    private long lastNanos;

    /** For how long the last checkpoint was seen to be missing from the store. */
    private long durationNanos;

    private long requestedAfterHeight = -1;

    /** Makes a checkpoint due, even without input, unless this term has one above {@code afterHeight}. */
    void requestCheckpoint(long afterHeight) {
        requestedAfterHeight = Math.max(requestedAfterHeight, afterHeight);
    }

    boolean isRequested() {
        return lastHeight <= requestedAfterHeight;
    }

    /** @param storedHeight the last checkpoint in this replica's store */
    boolean isDue(long nowNanos, long storedHeight) {
        if (storedHeight < lastHeight) {
            durationNanos = nowNanos - lastNanos;
        }
        long intervalNanos = inBurst
                ? MAX_INTERVAL_NANOS
                : Math.clamp(INTERVAL_PER_DURATION * durationNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        return lastHeight == 0 || isRequested() || nowNanos - lastNanos >= intervalNanos;
    }

    void onProposed(long nowNanos, long height) {
        lastHeight = height;
        lastNanos = nowNanos;
        durationNanos = 0;
    }

    /** In a burst, a checkpoint would capture thousands of rounds on the fold's thread while the others wait for it. */
    void setInBurst(boolean active) {
        inBurst = active;
    }
}
