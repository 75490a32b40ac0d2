package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.proto.InboundStream;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.StreamControl;
import dev.troth.proto.StreamMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The state of each peer's link, as the leader last observed it. Thread-safe. */
final class PeerStatusTable {
    private static final long EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final ByteString ACKNOWLEDGEMENT = StreamMessage.newBuilder()
            .setControl(StreamControl.STREAM_CONTROL_ACKNOWLEDGE)
            .build()
            .toByteString();

    private record Observation(Map<String, PeerStatus> statuses, long observedNanos) {}

    private final PeerContext context;
    private final EvidenceStore evidence;
    private final StreamSuspensions suspensions;
    /**
     * By peer, the sequence that follows the last message that needs an acknowledgement. Of the messages that precede this
     * process's first block, all but the last are assumed to need one.
     */
    private final Map<String, Long> outboxEndSequences = new ConcurrentHashMap<>();

    private volatile Observation observation = new Observation(Map.of(), 0);

    PeerStatusTable(PeerContext context, EvidenceStore evidence, StreamSuspensions suspensions) {
        this.context = context;
        this.evidence = evidence;
        this.suspensions = suspensions;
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

    void recordBatch(OutgoingBatch batch) {
        if (batch.getBatch().getMessageBytes().equals(ACKNOWLEDGEMENT)) {
            outboxEndSequences.putIfAbsent(batch.getReceiver(), batch.getFirstSequence() - 1);
        } else {
            outboxEndSequences.put(batch.getReceiver(), RecentBatches.getEndSequence(batch));
        }
    }

    /** Returns true if nothing is known, because a wrong "unreachable" refuses pledges that could have succeeded. */
    boolean isReachable(String organizationId) {
        // The fold refuses a pledge to a retired home, and its answer is final.
        return context.getRetirements().isRetired(organizationId)
                || getReachability(findStatus(organizationId)) != Reachability.REACHABILITY_UNREACHABLE;
    }

    /** Returns the status of each peer, ascending by id, with this replica's own certified counts. */
    List<PeerStatus> getStatuses() {
        return context.getInboxState().getStreams().stream()
                .filter(stream -> !context.getRetirements().isRetired(stream.getSender()))
                .map(this::createStatus)
                .toList();
    }

    private PeerStatus createStatus(InboundStream stream) {
        String peerId = stream.getSender();
        PeerStatus observed = findStatus(peerId);
        long sentCount = context.getSentCount(peerId);
        long outboxEndSequence = outboxEndSequences.getOrDefault(peerId, sentCount - 1);
        Reachability reachability = getReachability(observed);
        boolean reachable = reachability == Reachability.REACHABILITY_REACHABLE;
        return (observed != null && reachable ? observed.toBuilder() : PeerStatus.newBuilder())
                .setOrganizationId(peerId)
                .setReachability(reachability)
                .setReachable(reachable)
                .setSentCount(sentCount)
                .setOutboxCount(Math.max(0, outboxEndSequence - stream.getAcknowledgedCount()))
                .setAcknowledgedCount(stream.getAcknowledgedCount())
                .setReceivedCount(stream.getReceivedCount())
                .clearConflicts()
                .addAllConflicts(evidence.getConflicts(peerId))
                .build();
    }

    private static Reachability getReachability(@Nullable PeerStatus observed) {
        return observed == null ? Reachability.REACHABILITY_UNKNOWN : observed.getReachability();
    }

    private @Nullable PeerStatus findStatus(String organizationId) {
        if (suspensions.isSuspended(organizationId)) {
            return PeerStatus.newBuilder()
                    .setReachability(Reachability.REACHABILITY_UNREACHABLE)
                    .build();
        }
        Observation latest = observation;
        boolean expired = context.getEnvironment().getMonotonicNanos() - latest.observedNanos() > EXPIRY_NANOS;
        return expired ? null : latest.statuses().get(organizationId);
    }
}
