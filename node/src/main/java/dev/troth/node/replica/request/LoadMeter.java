package dev.troth.node.replica.request;

/** The recent rate of bytes, as a fraction of a rate that counts as full load. Not thread-safe. */
public final class LoadMeter {
    /** Long enough that one large batch is not taken for a high rate. */
    private static final double DECAY_SECONDS = 0.25;

    private static final double NANOS_PER_SECOND = 1e9;

    private final long fullBytesPerSecond;
    private double bytesPerSecond;
    private long lastBatchNanos;

    public LoadMeter(long fullBytesPerSecond, long nowNanos) {
        this.fullBytesPerSecond = fullBytesPerSecond;
        this.lastBatchNanos = nowNanos;
    }

    /** Returns the load, from 0 to 1, with this batch included. */
    public double recordBatch(long nowNanos, long byteCount) {
        double elapsedSeconds = (nowNanos - lastBatchNanos) / NANOS_PER_SECOND;
        // Math.exp may differ between JVMs, and a simulation must not.
        bytesPerSecond = bytesPerSecond * StrictMath.exp(-elapsedSeconds / DECAY_SECONDS) + byteCount / DECAY_SECONDS;
        lastBatchNanos = nowNanos;
        return Math.min(1, bytesPerSecond / fullBytesPerSecond);
    }
}
