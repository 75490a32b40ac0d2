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

    /**
     * A larger checkpoint than this interval allows, as after a round of a million pledges, extends it by this for each of
     * its sources. That is several times a source's cost. See journal/device-fleets.md.
     */
    private static final long NANOS_PER_SOURCE = 30_000;

    /** About 30,000 pledges. More input since the last checkpoint ends that extension. */
    private static final long MAX_EXTENSION_PAYLOAD_BYTES = 4 << 20;

    /** Closing begins 1 s before a common deadline, and the last write should have ended by then. */
    static final Duration DEADLINE_LEAD = Duration.ofMillis(1_500);

    /** Bounds the changes in memory, and the blocks that a restart executes, if common deadlines follow each other. */
    private static final long MAX_YIELDING_INTERVAL_NANOS =
            Duration.ofSeconds(8).toNanos();

    /** 0 until the term's first checkpoint. That is its first block, unless a large checkpoint is being stored. */
    private long lastHeight;

    private long lastNanos;
    /** Of the blocks since the last checkpoint. */
    private long payloadBytes;

    CheckpointPacer(long termStartNanos) {
        lastNanos = termStartNanos;
    }

    /**
     * @param storedHeight the last checkpoint in this replica's store
     * @param pendingSourceCount the size of the certified checkpoints after that one
     */
    boolean isDue(long nowNanos, long storedHeight, long pendingSourceCount) {
        if (awaitsLargeCheckpoint(nowNanos, storedHeight, pendingSourceCount)) {
            return false;
        }
        long intervalNanos = storedHeight >= lastHeight ? MIN_INTERVAL_NANOS : MAX_INTERVAL_NANOS;
        return lastHeight == 0 || nowNanos - lastNanos >= intervalNanos;
    }

    private boolean awaitsLargeCheckpoint(long nowNanos, long storedHeight, long pendingSourceCount) {
        if (payloadBytes >= MAX_EXTENSION_PAYLOAD_BYTES) {
            return false;
        }
        if (pendingSourceCount == 0) {
            // The last checkpoint is behind a long block, so its size is unknown.
            return storedHeight < lastHeight;
        }
        long extendedNanos = pendingSourceCount * NANOS_PER_SOURCE;
        return extendedNanos > MAX_INTERVAL_NANOS && nowNanos - lastNanos < extendedNanos;
    }

    void addPayload(long bytes) {
        payloadBytes += bytes;
    }

    /**
     * Returns whether a due checkpoint should leave the processors to a common deadline.
     *
     * @param deadlineMillis a common deadline that is imminent or still has many undecided rounds, or 0
     */
    boolean yieldsToDeadline(long nowNanos, long wallMillis, long deadlineMillis) {
        return lastHeight != 0
                && deadlineMillis != 0
                && deadlineMillis - wallMillis < DEADLINE_LEAD.toMillis()
                && nowNanos - lastNanos < MAX_YIELDING_INTERVAL_NANOS;
    }

    /** Returns whether the next checkpoint waits for the store. */
    boolean isPostponed(long nowNanos, long storedHeight) {
        return storedHeight < lastHeight && nowNanos - lastNanos >= MIN_INTERVAL_NANOS;
    }

    void onProposed(long nowNanos, long height) {
        lastHeight = height;
        lastNanos = nowNanos;
        payloadBytes = 0;
    }
}
