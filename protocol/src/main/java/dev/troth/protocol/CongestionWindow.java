package dev.troth.protocol;

import java.time.Duration;

/**
 * The number of pledges that may await one home's answer. It follows their latency, so that an overload waits at the sender,
 * where it costs nothing and can be reordered, and not in sockets, logs and streams. See journal/overload.md. Not thread-safe.
 */
public final class CongestionWindow {
    /** Covers one owner's stampede, which a shrinking window could make late. */
    private static final int INITIAL_LIMIT = 4_096;

    /** A queue whose oldest pledge has waited this long sends its newest first, or all would be late. */
    public static final long MAX_ORDERED_WAIT_NANOS = Duration.ofMillis(500).toNanos();

    private static final int MIN_LIMIT = 128;
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(150).toNanos();
    private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

    private double limit = INITIAL_LIMIT;
    private long baseLatencyNanos = Long.MAX_VALUE;
    private long lastAnswerNanos;
    private boolean isDelayed;
    private long delayedSinceNanos;

    public int getLimit() {
        return (int) limit;
    }

    /** Returns whether a window without pledges in flight has no recent measurement, and can be discarded. */
    public boolean isIdle(long nowNanos) {
        return baseLatencyNanos == Long.MAX_VALUE || nowNanos - lastAnswerNanos >= IDLE_NANOS;
    }

    /** Records that {@code count} of {@code inFlightCount} pledges, which were sent at {@code sentNanos}, have an answer. */
    public void recordAnswers(int count, int inFlightCount, long sentNanos, long nowNanos) {
        long latencyNanos = nowNanos - sentNanos;
        lastAnswerNanos = nowNanos;
        // The first answer may already have waited behind an overload.
        baseLatencyNanos =
                Math.min(latencyNanos, baseLatencyNanos == Long.MAX_VALUE ? TARGET_DELAY_NANOS : baseLatencyNanos);
        long targetNanos = baseLatencyNanos + TARGET_DELAY_NANOS;
        if (latencyNanos <= targetNanos) {
            isDelayed = false;
            if (limit < Math.max(INITIAL_LIMIT, 4.0 * inFlightCount)) {
                limit += count * (double) (targetNanos - latencyNanos) / TARGET_DELAY_NANOS;
            }
        } else if (!isDelayed) {
            isDelayed = true;
            delayedSinceNanos = nowNanos;
        } else if (sentNanos - delayedSinceNanos >= 0) {
            // Unlike an overload, a pause or a failover does not delay the pledges that were sent after it.
            reduceLimit(count, inFlightCount, latencyNanos, targetNanos);
        }
    }

    private void reduceLimit(int count, int inFlightCount, long latencyNanos, long targetNanos) {
        if (limit <= MIN_LIMIT && inFlightCount <= MIN_LIMIT) {
            // So few pledges do not cause the delay: the round trip is longer than was known.
            baseLatencyNanos = latencyNanos;
        }
        limit = Math.max(MIN_LIMIT, limit - count * (1 - (double) targetNanos / latencyNanos));
    }
}
