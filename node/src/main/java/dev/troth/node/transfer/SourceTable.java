package dev.troth.node.transfer;

import dev.troth.proto.SourceReport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the other replicas have recently reported, and which of them have failed as a source. Not thread-safe. */
final class SourceTable {
    private static final long MAX_REPORT_AGE_NANOS = Duration.ofMillis(300).toNanos();
    private static final long MIN_BACKOFF_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_BACKOFF_NANOS = Duration.ofHours(1).toNanos();

    private record Report(SourceReport content, long receivedNanos) {}

    private record Backoff(long startNanos, long durationNanos) {}

    private final LongSupplier clockNanos;
    private final Map<String, Report> reports = new TreeMap<>();
    private final Map<String, Backoff> backoffs = new TreeMap<>();

    SourceTable(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    void addReport(String replicaId, SourceReport report) {
        reports.put(replicaId, new Report(report, clockNanos.getAsLong()));
    }

    void recordFailure(String replicaId) {
        long durationNanos = Math.clamp(2 * getBackoffNanos(replicaId), MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        backoffs.put(replicaId, new Backoff(clockNanos.getAsLong(), durationNanos));
    }

    /** Returns the replica with a snapshot of at least {@code minHeight} that has failed least, a follower if possible. */
    Optional<String> selectSource(long minHeight, @Nullable String leaderId) {
        return listReporters(report -> report.getSnapshotHeight() >= minHeight).stream()
                .filter(id -> !isBackingOff(id))
                .min(Comparator.comparingLong(this::getBackoffNanos).thenComparing(id -> id.equals(leaderId)));
    }

    /** Returns whether enough of {@code otherMemberIds} answer for this replica to recover its log after a restart. */
    boolean allowsRecovery(Collection<String> otherMemberIds) {
        long recoveredCount = listReporters(SourceReport::getRecovered).stream()
                .filter(otherMemberIds::contains)
                .count();
        return listReporters(_ -> true).containsAll(otherMemberIds) || recoveredCount > (otherMemberIds.size() + 1) / 2;
    }

    private List<String> listReporters(Predicate<SourceReport> filter) {
        long nowNanos = clockNanos.getAsLong();
        return reports.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().receivedNanos() <= MAX_REPORT_AGE_NANOS
                        && filter.test(entry.getValue().content()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isBackingOff(String replicaId) {
        Backoff backoff = backoffs.get(replicaId);
        return backoff != null && clockNanos.getAsLong() - backoff.startNanos() < backoff.durationNanos();
    }

    private long getBackoffNanos(String replicaId) {
        Backoff backoff = backoffs.get(replicaId);
        return backoff == null ? 0 : backoff.durationNanos();
    }
}
