package dev.troth.node.peer;

/** How late the frames on a stream's active route have recently been. Runs on the receiving executor. */
final class RouteQuality {
    private static final long MIN_SILENCE_MARGIN_MILLIS = 75;

    /** A longer gap was a fault, and says nothing about the gaps of a working route. */
    static final long MAX_SILENCE_MARGIN_MILLIS = 240;

    private static final double GAP_DECAY_MILLIS = 10_000;

    private static final long LATE_FRAME_MILLIS = 25;

    /** Counts twice, because the repair of one lost packet rarely explains it. */
    private static final long VERY_LATE_FRAME_MILLIS = 90;

    /** Each tick with a late frame adds this to a score that decreases in real time. */
    private static final long LATE_TICK_MILLIS = 1_000;

    /** One lost packet delays the frames of up to two ticks. */
    private static final long MAX_LATE_SCORE_MILLIS = 2 * LATE_TICK_MILLIS;

    private static final long SLOW_HOLD_MILLIS = 5_000;

    private double peakOverdueMillis;
    private long lateScoreMillis;
    private long remainingSlowMillis;
    private long maxLatenessInTickMillis;

    void onTick(long elapsedMillis) {
        peakOverdueMillis -= peakOverdueMillis * elapsedMillis / GAP_DECAY_MILLIS;
        lateScoreMillis = Math.max(0, lateScoreMillis - elapsedMillis);
        remainingSlowMillis -= elapsedMillis;
        long latenessMillis = maxLatenessInTickMillis;
        maxLatenessInTickMillis = 0;
        if (latenessMillis > LATE_FRAME_MILLIS) {
            lateScoreMillis += (latenessMillis > VERY_LATE_FRAME_MILLIS ? 2 : 1) * LATE_TICK_MILLIS;
            if (lateScoreMillis > MAX_LATE_SCORE_MILLIS) {
                lateScoreMillis = MAX_LATE_SCORE_MILLIS;
                remainingSlowMillis = SLOW_HOLD_MILLIS;
            }
        }
    }

    /** Reports a frame that ended a silence of {@code overdueMillis} more than the heartbeat interval. */
    void recordGap(long overdueMillis) {
        if (overdueMillis < MAX_SILENCE_MARGIN_MILLIS) {
            peakOverdueMillis = Math.max(peakOverdueMillis, (double) overdueMillis);
        }
    }

    void recordLateness(long latenessMillis) {
        maxLatenessInTickMillis = Math.max(maxLatenessInTickMillis, latenessMillis);
    }

    /** Returns how long a heartbeat may be overdue. */
    long getSilenceMarginMillis() {
        return Math.clamp((long) (2 * peakOverdueMillis), MIN_SILENCE_MARGIN_MILLIS, MAX_SILENCE_MARGIN_MILLIS);
    }

    /** Returns whether the route has recently been delayed, lossy or congested. */
    boolean isSlow() {
        return remainingSlowMillis > 0;
    }
}
