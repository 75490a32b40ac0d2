package dev.troth.node.replica;

import java.time.Duration;

/** A time to wait between batches that is proportional to the recent rate of bytes, up to a maximum. Not thread-safe. */
final class BatchInterval {
    /** Long enough that one large batch is not taken for a high rate. */
    private static final double DECAY_SECONDS = 0.25;

    private static final double NANOS_PER_SECOND = 1e9;

    private final long maxNanos;
    private final long highBytesPerSecond;
    private double bytesPerSecond;
    private long lastBatchNanos;

    /** The interval is {@code max} at {@code highBytesPerSecond} and above. */
    BatchInterval(Duration max, long highBytesPerSecond, long nowNanos) {
        this.maxNanos = max.toNanos();
        this.highBytesPerSecond = highBytesPerSecond;
        this.lastBatchNanos = nowNanos;
    }

    void addBatch(long nowNanos, long byteCount) {
        double elapsedSeconds = (nowNanos - lastBatchNanos) / NANOS_PER_SECOND;
        // Math.exp may differ between JVMs, and a simulation must not.
        bytesPerSecond = bytesPerSecond * StrictMath.exp(-elapsedSeconds / DECAY_SECONDS) + byteCount / DECAY_SECONDS;
        lastBatchNanos = nowNanos;
    }

    /** Returns the interval that should follow the last batch. */
    long getNanos() {
        return (long) (maxNanos * Math.min(1, bytesPerSecond / highBytesPerSecond));
    }
}
