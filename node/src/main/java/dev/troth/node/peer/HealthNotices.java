package dev.troth.node.peer;

import dev.troth.proto.HealthNotice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** The replicas that each peer has recently reported as unhealthy. A notice is a hint, and excludes no route. Thread-safe. */
final class HealthNotices {
    /** A peer repeats its notice every second. */
    private static final long LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

    private record Entry(List<String> unhealthyIds, long receivedNanos) {}

    private final LongSupplier nanoClock;
    private final Map<String, Entry> entriesByPeer = new ConcurrentHashMap<>();

    HealthNotices(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void recordNotice(String peerId, HealthNotice notice) {
        entriesByPeer.put(peerId, new Entry(List.copyOf(notice.getUnhealthyIdsList()), nanoClock.getAsLong()));
    }

    boolean isUnhealthy(String peerId, String replicaId) {
        Entry entry = entriesByPeer.get(peerId);
        return entry != null
                && entry.unhealthyIds().contains(replicaId)
                && nanoClock.getAsLong() - entry.receivedNanos() < LIFETIME_NANOS;
    }
}
