package dev.troth.node.peer;

import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ConflictEvidence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BinaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The peers whose streams this organization does not receive, because each holds a certificate of retired keys that
 * contradicts its log. Either that peer is faulty, or this log is a second history, which must not take answers that were meant
 * for the first. Thread-safe, except where noted.
 */
final class StreamSuspensions {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamSuspensions.class);

    private final PeerContext context;
    private final RotationConfirmations confirmations;
    private final Map<String, ConflictEvidence> conflictsByPeer = new ConcurrentSkipListMap<>();

    StreamSuspensions(PeerContext context, RotationConfirmations confirmations) {
        this.context = context;
        this.confirmations = confirmations;
    }

    boolean isSuspended(String peerId) {
        return conflictsByPeer.containsKey(peerId);
    }

    Map<String, ConflictEvidence> getConflictsByPeer() {
        return Collections.unmodifiableMap(conflictsByPeer);
    }

    void suspendStream(String peerId, ConflictEvidence conflict) {
        conflictsByPeer.merge(
                peerId, conflict, BinaryOperator.maxBy(Comparator.comparingLong(StreamSuspensions::getEpoch)));
    }

    /**
     * Resumes the stream of each peer that has confirmed the end of the disputed epoch. Returns the peers that certainly have
     * not, which a replica cannot tell while it executes old blocks again. Call it on the disk executor.
     */
    List<String> resumeConfirmedStreams() {
        List<String> unconfirmedIds = new ArrayList<>();
        conflictsByPeer.forEach((peerId, conflict) -> {
            long epoch = getEpoch(conflict);
            int confirmedCount = confirmations.countConfirmedEpochs(peerId);
            boolean isConfirmationAhead =
                    confirmedCount == 0 && confirmations.getRotations().containsFingerprints(peerId);
            if (epoch < confirmedCount) {
                conflictsByPeer.remove(peerId, conflict);
                LOGGER.info("Resumed the stream from {}, which has accepted the end of key epoch {}", peerId, epoch);
            } else if (!isConfirmationAhead && epoch < context.getKeySet().getEpoch()) {
                unconfirmedIds.add(peerId);
            }
        });
        return unconfirmedIds;
    }

    private static long getEpoch(ConflictEvidence conflict) {
        return Certificates.getTrustedHeader(conflict.getFirst()).getKeyEpoch();
    }
}
