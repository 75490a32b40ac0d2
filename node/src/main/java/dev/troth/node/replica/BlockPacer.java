package dev.troth.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides when the leader may propose its next block. Each block has a fixed cost, so the interval grows with the time
 * that blocks take to be certified: an idle organization proposes at once, and a loaded one makes fewer, larger blocks.
 */
final class BlockPacer {
    /** Enough to keep every stage busy. It must not exceed {@code ReplicatedLog.MAX_UNCERTIFIED_BLOCKS}. */
    private static final int MAX_UNCERTIFIED_COUNT = 4;

    /** One slow block, such as one that met a garbage collection, must not delay its successors for long. */
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

    private final long minIntervalNanos;
    private final Deque<Long> proposalTimesNanos = new ArrayDeque<>();
    private long smoothedLatencyNanos;
    private long nextProposalNanos;

    BlockPacer(Duration minInterval, long nowNanos) {
        this.minIntervalNanos = minInterval.toNanos();
        this.nextProposalNanos = nowNanos;
    }

    boolean isPipelineFull() {
        return proposalTimesNanos.size() >= MAX_UNCERTIFIED_COUNT;
    }

    long getDelayNanos(long nowNanos) {
        return Math.max(0, nextProposalNanos - nowNanos);
    }

    /** {@code backlogged} means that the block was full, so waiting would not make the next one larger. */
    void onProposed(long nowNanos, boolean backlogged) {
        proposalTimesNanos.add(nowNanos);
        long intervalNanos = Math.max(minIntervalNanos, Math.min(MAX_INTERVAL_NANOS, smoothedLatencyNanos / 2));
        nextProposalNanos = nowNanos + (backlogged ? 0 : intervalNanos);
    }

    /** Reports that all but the last {@code count} proposed blocks are certified. */
    void setUncertifiedCount(long count, long nowNanos) {
        while (proposalTimesNanos.size() > count) {
            long latencyNanos = nowNanos - proposalTimesNanos.removeFirst();
            smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / 8;
        }
    }
}
