package dev.troth.node.replication;

import dev.troth.node.runtime.Environment;
import dev.troth.proto.RaftEnvelope;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the other replicas' recent messages say about their fitness to vote and to lead. */
final class PeerHealth {
    private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();
    private static final long SLOW_SYNC_MICROS = 50_000;
    private static final int SLOW_SYNC_RATIO = 4;

    /** Archives are synced at different times, so they differ by a few seconds of blocks even when all are current. */
    private static final long MAX_ARCHIVE_LAG = 1024;

    /** A replica that lags in executing blocks cannot propose until it has caught up. */
    record Fitness(long archivedHeight, long syncMicros) {
        boolean isMuchWorseThan(Fitness other) {
            return archivedHeight + MAX_ARCHIVE_LAG < other.archivedHeight
                    || (other.archivedHeight + MAX_ARCHIVE_LAG >= archivedHeight
                            && syncMicros > Math.max(SLOW_SYNC_MICROS, SLOW_SYNC_RATIO * other.syncMicros));
        }
    }

    private final Environment environment;
    private final Map<String, Long> responseNanos = new TreeMap<>();
    private final Map<String, Fitness> fitnesses = new TreeMap<>();

    PeerHealth(Environment environment) {
        this.environment = environment;
    }

    void recordResponse(String peerId) {
        responseNanos.put(peerId, environment.getMonotonicNanos());
    }

    void recordMessage(String peerId, RaftEnvelope envelope) {
        if (envelope.hasAppendAccepted() || envelope.hasAppendRejected() || envelope.hasChunkRequest()) {
            recordResponse(peerId);
            fitnesses.put(peerId, new Fitness(envelope.getArchivedHeight(), envelope.getSyncMicros()));
        }
    }

    boolean isResponsive(String peerId) {
        Long nanos = responseNanos.get(peerId);
        return nanos != null && environment.getMonotonicNanos() - nanos < RESPONSE_TIMEOUT_NANOS;
    }

    /** Returns whether this replica and the responsive ones among {@code otherVoterIds} are a majority of them all. */
    boolean hasResponsiveMajority(Collection<String> otherVoterIds) {
        return 1 + otherVoterIds.stream().filter(this::isResponsive).count() > (otherVoterIds.size() + 1) / 2;
    }

    Fitness getFitness(String peerId) {
        return fitnesses.getOrDefault(peerId, new Fitness(0, 0));
    }

    /** Returns the responsive replica among {@code peerIds} that is best suited to lead. */
    Optional<String> findSuccessor(Collection<String> peerIds) {
        Collection<String> responsiveIds =
                peerIds.stream().filter(this::isResponsive).toList();
        return responsiveIds.stream()
                .filter(id ->
                        responsiveIds.stream().noneMatch(other -> getFitness(id).isMuchWorseThan(getFitness(other))))
                .max(Comparator.comparingLong(id -> getFitness(id).archivedHeight()));
    }
}
