package dev.troth.node.replication;

import dev.troth.ledger.key.Majority;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.RaftEnvelope;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the other replicas' recent messages say about their ability to vote and to lead. */
final class PeerHealth {
    private static final long RESPONSE_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();
    private static final long SLOW_SYNC_MICROS = 50_000;
    private static final int SLOW_SYNC_RATIO = 4;

    private record Report(long archivedHeight, long delayMicros) {}

    private final Environment environment;
    private final Map<String, Long> responseNanos = new TreeMap<>();
    private final Map<String, Long> linkProgressNanos = new TreeMap<>();
    private final Map<String, Report> reports = new TreeMap<>();

    PeerHealth(Environment environment) {
        this.environment = environment;
    }

    /** Returns the delay that a replica knows it would add to each block as the leader. */
    static long computeDelayMicros(boolean isOperational, long syncMicros) {
        return isOperational ? syncMicros : Long.MAX_VALUE;
    }

    static boolean isMuchSlower(long delayMicros, long otherDelayMicros) {
        return delayMicros > SLOW_SYNC_MICROS && delayMicros / SLOW_SYNC_RATIO > otherDelayMicros;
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
            reports.put(
                    peerId,
                    new Report(
                            envelope.getArchivedHeight(),
                            computeDelayMicros(!envelope.getFaulty(), envelope.getSyncMicros())));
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
                ownArchivedHeight, otherVoterIds, id -> getReport(id).archivedHeight());
    }

    /** Returns false if {@code peerId} reports that it could not propose as a leader. */
    boolean isOperational(String peerId) {
        return getDelayMicros(peerId) != Long.MAX_VALUE;
    }

    long getDelayMicros(String peerId) {
        return getReport(peerId).delayMicros();
    }

    /** Returns the responsive replica among {@code peerIds} that is best suited to lead. */
    Optional<String> findSuccessor(Collection<String> peerIds) {
        Collection<String> responsiveIds =
                peerIds.stream().filter(this::isResponsive).toList();
        return responsiveIds.stream()
                .filter(id -> responsiveIds.stream()
                        .noneMatch(other -> isMuchSlower(getDelayMicros(id), getDelayMicros(other))))
                .max(Comparator.comparingLong(id -> getReport(id).archivedHeight()));
    }

    private Report getReport(String peerId) {
        return reports.getOrDefault(peerId, new Report(0, 0));
    }

    private boolean isRecent(@Nullable Long nanos) {
        return nanos != null && environment.getMonotonicNanos() - nanos < RESPONSE_TIMEOUT_NANOS;
    }

    private static boolean hasMajority(Collection<String> otherVoterIds, Predicate<String> filter) {
        return Majority.ofSelfAnd(otherVoterIds)
                .isReachedBy(1 + otherVoterIds.stream().filter(filter).count());
    }
}
