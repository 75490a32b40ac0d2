package dev.troth.node.replication;

import dev.troth.node.runtime.Environment;
import dev.troth.proto.RaftEnvelope;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** Which replicas take part in Raft at present, and how far their archives reach. */
final class FollowerResponses {
    private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();

    private final Environment environment;
    private final Map<String, Long> responseNanos = new TreeMap<>();
    private final Map<String, Long> archivedHeights = new TreeMap<>();

    FollowerResponses(Environment environment) {
        this.environment = environment;
    }

    void recordResponse(String peerId) {
        responseNanos.put(peerId, environment.getMonotonicNanos());
    }

    void recordMessage(String peerId, RaftEnvelope envelope) {
        if (envelope.hasAppendAccepted() || envelope.hasAppendRejected() || envelope.hasChunkRequest()) {
            recordResponse(peerId);
            archivedHeights.put(peerId, envelope.getArchivedHeight());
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

    long getArchivedHeight(String peerId) {
        return archivedHeights.getOrDefault(peerId, 0L);
    }
}
