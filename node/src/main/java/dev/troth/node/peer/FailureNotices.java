package dev.troth.node.peer;

import dev.troth.proto.FailureNotice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The replicas that each peer has recently reported as failed. A notice is a hint, and excludes no route. Thread-safe. */
final class FailureNotices {
    /** A peer repeats its notice every second. */
    private static final long LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

    /** Bounds the work that a peer can cause. */
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private record Entry(List<String> failedIds, long receivedNanos) {}

    private final LongSupplier nanoClock;
    private final Map<String, Entry> entriesByPeer = new ConcurrentHashMap<>();

    FailureNotices(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns false, and ignores {@code notice}, if another of that peer has just arrived. */
    boolean recordNotice(String peerId, FailureNotice notice) {
        long nowNanos = nanoClock.getAsLong();
        Entry previous = entriesByPeer.get(peerId);
        if (previous != null && nowNanos - previous.receivedNanos() < MIN_INTERVAL_NANOS) {
            return false;
        }
        entriesByPeer.put(peerId, new Entry(List.copyOf(notice.getFailedIdsList()), nowNanos));
        return true;
    }

    boolean hasFailed(String peerId, String replicaId) {
        Entry entry = entriesByPeer.get(peerId);
        return entry != null
                && entry.failedIds().contains(replicaId)
                && nanoClock.getAsLong() - entry.receivedNanos() < LIFETIME_NANOS;
    }
}
