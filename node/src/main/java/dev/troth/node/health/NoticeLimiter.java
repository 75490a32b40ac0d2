package dev.troth.node.health;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Selects the unhealthy members that the peers are told of. A load that makes each member slow in turn would otherwise keep
 * moving the subscriptions, and each move adds to that load.
 */
final class NoticeLimiter {
    private static final long MIN_NOTICE_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();

    private final Map<String, Long> lastUnhealthyNanos = new TreeMap<>();

    /** Returns at most {@code maxCount} different members within one window. */
    List<String> selectIds(List<String> unhealthyIds, int maxCount, long nowNanos) {
        lastUnhealthyNanos.values().removeIf(nanos -> nowNanos - nanos >= WINDOW_NANOS);
        for (String id : unhealthyIds) {
            if (lastUnhealthyNanos.containsKey(id) || lastUnhealthyNanos.size() < maxCount) {
                lastUnhealthyNanos.put(id, nowNanos);
            }
        }
        return lastUnhealthyNanos.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() < MIN_NOTICE_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
