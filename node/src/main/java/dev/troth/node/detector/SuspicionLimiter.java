package dev.troth.node.detector;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the cost of wrong suspicions. A load that makes every leader slow, or each member in turn, would otherwise keep moving
 * the leadership and the subscriptions, and each move adds to that load.
 */
final class SuspicionLimiter {
    private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

    private record Replacement(String leaderId, long term, long timeNanos) {}

    private final Map<String, Long> lastFailedNanos = new TreeMap<>();
    private @Nullable Replacement lastReplacement;

    boolean allowsLeaderSuspicion(long term, long nowNanos) {
        return lastReplacement == null
                || lastReplacement.term() == term
                || nowNanos - lastReplacement.timeNanos() >= WINDOW_NANOS;
    }

    /** Allows at most {@code maxCount} different members within one window. */
    boolean allowsFollowerSuspicion(String id, int maxCount, long nowNanos) {
        lastFailedNanos.values().removeIf(nanos -> nowNanos - nanos >= WINDOW_NANOS);
        return lastFailedNanos.containsKey(id) || lastFailedNanos.size() < maxCount;
    }

    void recordFailure(String id, long nowNanos) {
        lastFailedNanos.put(id, nowNanos);
    }

    void recordReplacement(String leaderId, long term, long nowNanos) {
        lastReplacement = new Replacement(leaderId, term, nowNanos);
    }

    /** A suspicion that has proved right counts against no later one. */
    void confirmFailure(String id) {
        lastFailedNanos.remove(id);
        if (lastReplacement != null && lastReplacement.leaderId().equals(id)) {
            lastReplacement = null;
        }
    }
}
