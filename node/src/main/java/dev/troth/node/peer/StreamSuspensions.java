package dev.troth.node.peer;

import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ConflictEvidence;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The peers whose streams this organization does not receive, because each holds a certificate of retired keys that
 * contradicts its log. Either that peer is faulty, or this log is a second history, which must not take answers that were meant
 * for the first. The history is <em>disputed</em> until each of them has confirmed the rotation or is retired. Thread-safe, except where noted.
 */
final class StreamSuspensions {
    // These start stored descriptions, so they must not change.
    private static final String SUSPENDED_PREFIX = "its stream is suspended: ";
    private static final String RESUMED_PREFIX = "its stream is resumed: ";

    private final EvidenceStore evidence;
    private final RotationConfirmations confirmations;
    private final RetirementTable retirements;
    private final Map<String, ConflictEvidence> conflictsByPeer = new ConcurrentSkipListMap<>();

    StreamSuspensions(EvidenceStore evidence, RotationConfirmations confirmations, RetirementTable retirements) {
        this.retirements = retirements;
        this.evidence = evidence;
        this.confirmations = confirmations;
    }

    boolean isSuspended(String peerId) {
        return conflictsByPeer.containsKey(peerId);
    }

    /** Returns null unless the history is disputed. */
    @Nullable
    String findDisputingPeerId() {
        for (String peerId : conflictsByPeer.keySet()) {
            if (!retirements.isRetired(peerId)) {
                return peerId;
            }
        }
        return null;
    }

    /** A peer that has shown a conflict still gets its stream, so that it either confirms the rotation or repeats its dispute. */
    boolean isStreamWithheld(String receiver) {
        return findDisputingPeerId() != null
                && !isSuspended(receiver)
                && evidence.getConflicts(receiver).isEmpty();
    }

    Map<String, ConflictEvidence> getConflictsByPeer() {
        return Collections.unmodifiableMap(conflictsByPeer);
    }

    static boolean isSuspension(ConflictEvidence conflict) {
        return conflict.getDescription().startsWith(SUSPENDED_PREFIX);
    }

    void suspendStream(String peerId, ConflictEvidence conflict) {
        storeConflict(peerId, conflict, SUSPENDED_PREFIX);
        conflictsByPeer.put(peerId, conflict);
    }

    /** Applies a stored suspension, unless its end is stored too. */
    void restoreSuspension(String peerId, ConflictEvidence conflict) {
        boolean hasEnded = evidence.listConflicts().stream()
                .anyMatch(stored -> stored.peerId().equals(peerId)
                        && stored.conflict().getDescription().startsWith(RESUMED_PREFIX)
                        && getEpoch(stored.conflict()) >= getEpoch(conflict));
        if (!hasEnded) {
            conflictsByPeer.merge(
                    peerId, conflict, BinaryOperator.maxBy(Comparator.comparingLong(StreamSuspensions::getEpoch)));
        }
    }

    /** Resumes the stream of each peer that has confirmed the end of the disputed epoch. Call it on the disk executor. */
    void resumeConfirmedStreams() {
        conflictsByPeer.forEach((peerId, conflict) -> {
            if (getEpoch(conflict) < confirmations.countConfirmedEpochs(peerId)) {
                storeConflict(peerId, conflict, RESUMED_PREFIX);
                conflictsByPeer.remove(peerId, conflict);
            }
        });
    }

    private void storeConflict(String peerId, ConflictEvidence conflict, String prefix) {
        String description = prefix + conflict.getDescription().replace(SUSPENDED_PREFIX, "");
        evidence.addWithoutLimit(
                peerId, conflict.toBuilder().setDescription(description).build());
    }

    private static long getEpoch(ConflictEvidence conflict) {
        return Certificates.getTrustedHeader(conflict.getFirst()).getKeyEpoch();
    }
}
