package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.RaftEnvelope;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the other replicas' recent messages say about their eligibility to vote and to lead. */
final class PeerHealth {
    private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();
    private static final long SLOW_SYNC_MICROS = 50_000;
    private static final int SLOW_SYNC_RATIO = 4;

    /** Archives are synced at different times, so they differ by a few seconds of blocks even when all are current. */
    private static final long MAX_ARCHIVE_LAG = 1024;

    /** A replica that lags in executing blocks cannot propose until it has caught up. */
    record ReplicaHealth(long archivedHeight, long syncMicros) {
        boolean isMuchWorseThan(ReplicaHealth other) {
            return archivedHeight + MAX_ARCHIVE_LAG < other.archivedHeight
                    || (other.archivedHeight + MAX_ARCHIVE_LAG >= archivedHeight
                            && syncMicros > Math.max(SLOW_SYNC_MICROS, SLOW_SYNC_RATIO * other.syncMicros));
        }
    }

    private final Environment environment;
    private final Map<String, Long> responseNanos = new TreeMap<>();
    private final Map<String, Long> linkProgressNanos = new TreeMap<>();
    private final Map<String, ReplicaHealth> healthByPeerId = new TreeMap<>();
    private final Set<String> ineligibleIds = new TreeSet<>();

    PeerHealth(Environment environment) {
        this.environment = environment;
    }

    void recordResponse(String peerId) {
        responseNanos.put(peerId, environment.getMonotonicNanos());
    }

    void recordLinkProgress(String peerId) {
        linkProgressNanos.put(peerId, environment.getMonotonicNanos());
    }

    void recordMessage(String peerId, RaftEnvelope envelope) {
        if (envelope.hasAppendAccepted() || envelope.hasAppendRejected() || envelope.hasChunkRequest()) {
            recordResponse(peerId);
            healthByPeerId.put(peerId, new ReplicaHealth(envelope.getArchivedHeight(), envelope.getSyncMicros()));
            if (envelope.getIneligible()) {
                ineligibleIds.add(peerId);
            } else {
                ineligibleIds.remove(peerId);
            }
        }
    }

    boolean isResponsive(String peerId) {
        return isRecent(responseNanos.get(peerId));
    }

    /** Returns whether this replica and the responsive ones among {@code otherVoterIds} are a majority of them all. */
    boolean hasResponsiveMajority(Collection<String> otherVoterIds) {
        return hasMajority(otherVoterIds, this::isResponsive);
    }

    /** As {@link #hasResponsiveMajority}, but also counts the voters whose responses wait behind other bytes. */
    boolean hasLiveMajority(Collection<String> otherVoterIds) {
        return hasMajority(otherVoterIds, this::isLive);
    }

    boolean isLive(String peerId) {
        return isResponsive(peerId) || isRecent(linkProgressNanos.get(peerId));
    }

    /** Returns the height that a majority of this replica and {@code otherVoterIds} has archived, by their last reports. */
    long computeMajorityArchivedHeight(Collection<String> otherVoterIds, long ownArchivedHeight) {
        return Majority.findHighestValue(
                ownArchivedHeight, otherVoterIds, id -> getReplicaHealth(id).archivedHeight());
    }

    /** Returns false if {@code peerId} reports that it could not propose as a leader. */
    boolean isFit(String peerId) {
        return !ineligibleIds.contains(peerId);
    }

    ReplicaHealth getReplicaHealth(String peerId) {
        return healthByPeerId.getOrDefault(peerId, new ReplicaHealth(0, 0));
    }

    /** Returns the responsive replica among {@code peerIds} that is best suited to lead. */
    Optional<String> findSuccessor(Collection<String> peerIds) {
        Collection<String> responsiveIds =
                peerIds.stream().filter(this::isResponsive).toList();
        return responsiveIds.stream()
                .filter(id -> responsiveIds.stream()
                        .noneMatch(other -> getReplicaHealth(id).isMuchWorseThan(getReplicaHealth(other))))
                .max(Comparator.comparingLong(id -> getReplicaHealth(id).archivedHeight()));
    }

    private boolean isRecent(@Nullable Long nanos) {
        return nanos != null && environment.getMonotonicNanos() - nanos < RESPONSE_TIMEOUT_NANOS;
    }

    private static boolean hasMajority(Collection<String> otherVoterIds, Predicate<String> filter) {
        return Majority.ofSelfAnd(otherVoterIds)
                .isReachedBy(1 + otherVoterIds.stream().filter(filter).count());
    }
}
