package dev.troth.node.replica;

/** The recent rate of bytes or inputs, as a fraction of a rate that counts as full load. Not thread-safe. */
final class LoadMeter {
    /** Long enough that one large batch is not taken for a high rate. */
    private static final double DEFAULT_DECAY_SECONDS = 0.25;

    private static final double NANOS_PER_SECOND = 1e9;

    private final long fullRatePerSecond;
    private final double decaySeconds;
    private double ratePerSecond;
    private long lastBatchNanos;

    LoadMeter(long fullRatePerSecond, long nowNanos) {
        this(fullRatePerSecond, DEFAULT_DECAY_SECONDS, nowNanos);
    }

    LoadMeter(long fullRatePerSecond, double decaySeconds, long nowNanos) {
        this.decaySeconds = decaySeconds;
        this.fullRatePerSecond = fullRatePerSecond;
        this.lastBatchNanos = nowNanos;
    }

    /** Returns the load, from 0 to 1, with this batch included. */
    double recordBatch(long nowNanos, long amount) {
        double elapsedSeconds = (nowNanos - lastBatchNanos) / NANOS_PER_SECOND;
        // Math.exp may differ between JVMs, and a simulation must not.
        ratePerSecond = ratePerSecond * StrictMath.exp(-elapsedSeconds / decaySeconds) + amount / decaySeconds;
        lastBatchNanos = nowNanos;
        return Math.min(1, ratePerSecond / fullRatePerSecond);
    }
}
