package dev.troth.node.replica;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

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

    /** The latest first. Each has the round trips by replica ID. */
    private final Deque<Map<String, Duration>> roundTrips = new ArrayDeque<>();

    private long nextSampleNanos;
    private long backoffEndNanos;
    private boolean following;
    private boolean saturated;

    DownlinkMonitor(long nowNanos) {
        nextSampleNanos = nowNanos;
        backoffEndNanos = nowNanos;
    }

    /** Returns whether the leader should hand over. {@code latestRoundTrips} is keyed by replica ID. */
    boolean pollSaturation(long nowNanos, Map<String, Duration> latestRoundTrips, boolean hasCongestedStream) {
        if (nowNanos - nextSampleNanos >= 0) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL.toNanos();
            roundTrips.addFirst(latestRoundTrips);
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
        Map<String, Duration> baselines = new HashMap<>();
        for (Map<String, Duration> sample : roundTrips) {
            sample.forEach(
                    (id, roundTrip) -> baselines.merge(id, roundTrip, BinaryOperator.minBy(Duration::compareTo)));
        }
        return roundTrips.stream()
                .limit(RECENT_SAMPLE_COUNT)
                .filter(sample -> !sample.isEmpty() && isDelayed(sample, baselines))
                .count();
    }

    /** A queue on this replica's link adds to every round trip. A fault of another replica changes only its own. */
    private static boolean isDelayed(Map<String, Duration> sample, Map<String, Duration> baselines) {
        Duration minDelay = Collections.min(baselines.values()).plus(MIN_QUEUEING_DELAY);
        return sample.entrySet().stream()
                .map(entry -> entry.getValue().minus(baselines.getOrDefault(entry.getKey(), Duration.ZERO)))
                .allMatch(delay -> delay.compareTo(minDelay) > 0);
    }
}
