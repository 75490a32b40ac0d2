package dev.troth.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Detects that the leader's own link is the bottleneck of a stream. A bottleneck further away, which would limit any leader,
 * does not lengthen the round trips inside the group. Runs on the propose executor.
 */
final class DownlinkMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
    private static final int BASELINE_SAMPLE_COUNT = 64;
    private static final int RECENT_SAMPLE_COUNT = 3;
    private static final Duration MIN_QUEUEING_DELAY = Duration.ofMillis(10);

    /** If all links are narrow, the replica that is elected for the second time keeps leading for this long. */
    private static final Duration BACKOFF = Duration.ofMinutes(5);

    /** Saturation that outlasts a change of leader is in all links, and each further change repeats a transfer. */
    private static final Duration SUCCESSOR_BACKOFF = Duration.ofMinutes(1);

    private final Deque<Duration> roundTrips = new ArrayDeque<>();
    private long nextSampleNanos;
    private long backoffEndNanos;
    private boolean following;
    private boolean saturated;

    DownlinkMonitor(long nowNanos) {
        nextSampleNanos = nowNanos;
        backoffEndNanos = nowNanos;
    }

    /** Returns whether the leader should hand over. {@code roundTrip} is the latest one to a majority of the group. */
    boolean pollSaturation(long nowNanos, Duration roundTrip, boolean hasCongestedStream) {
        if (nowNanos - nextSampleNanos >= 0) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL.toNanos();
            roundTrips.addFirst(roundTrip);
            if (roundTrips.size() > BASELINE_SAMPLE_COUNT) {
                roundTrips.removeLast();
            }
            saturated = nowNanos - backoffEndNanos >= 0
                    && hasCongestedStream
                    && countDelayedSamples() > RECENT_SAMPLE_COUNT / 2;
        }
        return saturated;
    }

    void onLeaderChanged(long nowNanos, boolean hasOtherLeader) {
        if (saturated) {
            extendBackoff(nowNanos, BACKOFF);
        } else if (following) {
            extendBackoff(nowNanos, SUCCESSOR_BACKOFF);
        }
        following = hasOtherLeader;
        saturated = false;
        roundTrips.clear();
    }

    private void extendBackoff(long nowNanos, Duration minDuration) {
        backoffEndNanos = nowNanos + Math.max(backoffEndNanos - nowNanos, minDuration.toNanos());
    }

    private long countDelayedSamples() {
        Duration threshold = Collections.min(roundTrips).multipliedBy(2).plus(MIN_QUEUEING_DELAY);
        return roundTrips.stream()
                .limit(RECENT_SAMPLE_COUNT)
                .filter(roundTrip -> roundTrip.compareTo(threshold) > 0)
                .count();
    }
}
