package dev.troth.node.peer;

import dev.troth.proto.InboundStream;
import dev.troth.proto.PeerStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of each peer's link, as the leader last observed it. Thread-safe. */
final class PeerStatusTable {
    private static final long EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

    private record Observation(Map<String, PeerStatus> statuses, long observedNanos) {}

    private final PeerContext context;
    private final EvidenceStore evidence;
    private volatile Observation observation = new Observation(Map.of(), 0);

    PeerStatusTable(PeerContext context, EvidenceStore evidence) {
        this.context = context;
        this.evidence = evidence;
    }

    /** Replaces all observations, and stores their evidence so that it outlives the leader that found it. */
    void update(List<PeerStatus> statuses) {
        Map<String, PeerStatus> byPeer = new HashMap<>();
        for (PeerStatus status : statuses) {
            byPeer.put(status.getOrganizationId(), status);
            status.getConflictsList().forEach(conflict -> evidence.add(status.getOrganizationId(), conflict));
        }
        observation = new Observation(byPeer, context.getEnvironment().getMonotonicNanos());
    }

    /** Returns true if nothing is known, because a wrong "unreachable" refuses pledges that could have succeeded. */
    boolean isReachable(String organizationId) {
        PeerStatus status = findStatus(organizationId);
        return status == null || status.getReachable();
    }

    /** Returns the status of each peer, ascending by id, with this replica's own certified counts. */
    List<PeerStatus> getStatuses() {
        return context.getInboxState().getStreams().stream()
                .map(this::createStatus)
                .toList();
    }

    private PeerStatus createStatus(InboundStream stream) {
        String peerId = stream.getSender();
        PeerStatus observed = findStatus(peerId);
        return (observed == null ? PeerStatus.newBuilder().setReachable(true) : observed.toBuilder())
                .setOrganizationId(peerId)
                .setSentCount(context.getSentCount(peerId))
                .setAcknowledgedCount(stream.getAcknowledgedCount())
                .setReceivedCount(stream.getReceivedCount())
                .clearConflicts()
                .addAllConflicts(evidence.getConflicts(peerId))
                .build();
    }

    private @Nullable PeerStatus findStatus(String organizationId) {
        Observation latest = observation;
        boolean expired = context.getEnvironment().getMonotonicNanos() - latest.observedNanos() > EXPIRY_NANOS;
        return expired ? null : latest.statuses().get(organizationId);
    }
}
