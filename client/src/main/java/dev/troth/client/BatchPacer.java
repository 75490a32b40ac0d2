package dev.troth.client;

/**
 * Spaces a stream's partial batches by an interval that grows with its rate. A message costs the two processes about as
 * much as 30 pledges do, so a busy stream gives up a little latency, and a quiet one none. Not thread-safe.
 */
final class BatchPacer {
    private static final long MAX_INTERVAL_NANOS = 4_000_000;

    /** The interval has its maximum from this rate on. */
    private static final double HIGH_PLEDGES_PER_SECOND = 2_000;

    /** Long enough that one batch is not taken for a high rate. */
    private static final double DECAY_SECONDS = 0.25;

    private double pledgesPerSecond;
    private long lastBatchNanos;

    BatchPacer(long nowNanos) {
        lastBatchNanos = nowNanos;
    }

    void addBatch(long nowNanos, int pledgeCount) {
        double elapsedSeconds = (nowNanos - lastBatchNanos) / 1e9;
        pledgesPerSecond = pledgesPerSecond * Math.exp(-elapsedSeconds / DECAY_SECONDS) + pledgeCount / DECAY_SECONDS;
        lastBatchNanos = nowNanos;
    }

    /** Returns the time until the next partial batch may leave, or 0. */
    long getRemainingNanos(long nowNanos) {
        long intervalNanos = (long) (MAX_INTERVAL_NANOS * Math.min(1, pledgesPerSecond / HIGH_PLEDGES_PER_SECOND));
        return Math.max(0, intervalNanos - (nowNanos - lastBatchNanos));
    }
}
