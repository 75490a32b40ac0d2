package dev.troth.node.peer;

import dev.troth.node.detector.RecentMaximum;
import dev.troth.node.detector.Suspicion;
import java.util.concurrent.TimeUnit;

/**
 * Finds a route whose heartbeat is later than the stream's recent ones explain, by the group's rule for an allowed delay. No sibling of the
 * sender sees a fault of the links between organizations. Durations are sums of ticks, so a pause of this replica does not count.
 */
final class SilenceDetector {
    private final RecentMaximum recentDelay = new RecentMaximum(0);
    private long nowNanos;
    private long delayNanos;

    /** @param overdueMillis the time for which the active route has been silent beyond a heartbeat interval; may be negative */
    void onTick(long elapsedMillis, long overdueMillis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        // The first tick of a silence may follow the last frame at once.
        long sampleNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, overdueMillis - elapsedMillis));
        if (sampleNanos < delayNanos) {
            recentDelay.addSample(delayNanos, nowNanos);
        }
        delayNanos = sampleNanos;
    }

    boolean isSuspected() {
        return delayNanos > Suspicion.computeAllowedDelayNanos(recentDelay.getDelayNanos(nowNanos));
    }
}
