package dev.troth.node.peer;

/**
 * Detects a growing queue on one subscription's route: frames keep arriving, while its periodic heartbeats fall behind. It
 * counts the receiver's ticks, which a backlog of the receiving executor delays too, so an overloaded receiver finds no queue.
 */
final class QueueDetector {
    /** The sender's timer may be this late for each heartbeat. */
    private static final long JITTER_MILLIS = 20;

    /** The most that one gap between frames counts, so that a pause of the sender is no queue. */
    private static final long MAX_GAP_MILLIS = 100;

    /** One gap, and the rounding to ticks. */
    private static final long MARGIN_MILLIS = MAX_GAP_MILLIS + 40;

    private long gapMillis;
    private long delayMillis;

    void onTick(long elapsedMillis) {
        gapMillis = Math.min(gapMillis + elapsedMillis, MAX_GAP_MILLIS);
    }

    /** Returns whether the heartbeats are later than one pause explains. */
    boolean recordFrame(boolean isPeriodicHeartbeat, long heartbeatIntervalMillis) {
        long intervalMillis = heartbeatIntervalMillis + JITTER_MILLIS;
        long thresholdMillis = intervalMillis + MARGIN_MILLIS;
        delayMillis = Math.clamp(
                delayMillis + gapMillis - (isPeriodicHeartbeat ? intervalMillis : 0), 0, 2 * thresholdMillis);
        gapMillis = 0;
        return delayMillis > thresholdMillis;
    }
}
