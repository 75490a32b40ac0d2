package dev.troth.node.peer;

import java.time.Duration;

/** Detects a growing queue on one subscription's route: frames keep arriving, while its periodic heartbeats fall behind. */
final class QueueDetector {
    /** The sender's timer and the network vary by this much. */
    private static final long JITTER_NANOS = Duration.ofMillis(10).toNanos();

    /** The most that one gap between frames counts, so that a pause of either end is no queue. */
    private static final long MAX_GAP_NANOS = Duration.ofMillis(120).toNanos();

    private boolean hasFrame;
    private long lastArrivalNanos;
    private long delayNanos;

    /** Returns whether the heartbeats are later than one pause explains. */
    boolean recordFrame(long nowNanos, boolean isPeriodicHeartbeat, long heartbeatIntervalMillis) {
        long intervalNanos = Duration.ofMillis(heartbeatIntervalMillis).toNanos() + JITTER_NANOS;
        long thresholdNanos = intervalNanos + MAX_GAP_NANOS;
        delayNanos += hasFrame ? Math.min(nowNanos - lastArrivalNanos, MAX_GAP_NANOS) : 0;
        delayNanos = Math.clamp(delayNanos - (isPeriodicHeartbeat ? intervalNanos : 0), 0, 2 * thresholdNanos);
        hasFrame = true;
        lastArrivalNanos = nowNanos;
        return delayNanos > thresholdNanos;
    }
}
