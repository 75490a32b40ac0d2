package dev.troth.node.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConfirmedRotations;
import dev.troth.protocol.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest end of one of this organization's key epochs that each peer has said it accepted. It is stored and shared
 * within the group, so that a peer cannot retract it. Thread-safe, except where noted.
 */
final class RotationConfirmations {
    private static final String FILE_NAME = "confirmed-rotations";
    private static final Logger LOGGER = LoggerFactory.getLogger(RotationConfirmations.class);

    private final PeerContext context;
    private final BlockHistory history;
    private final Disk disk;
    private final Executor diskExecutor;
    private final Set<String> peersBeingChecked = ConcurrentHashMap.newKeySet();
    /** Of this log's epoch ends, from epoch 0. Confined to the disk executor. */
    private final List<Long> ownFingerprints = new ArrayList<>();

    private volatile ConfirmedRotations rotations = ConfirmedRotations.getDefaultInstance();

    RotationConfirmations(PeerContext context, BlockHistory history, Disk disk, Executor diskExecutor) {
        this.context = context;
        this.history = history;
        this.disk = disk;
        this.diskExecutor = diskExecutor;
        if (disk.listFiles().contains(FILE_NAME)) {
            try {
                rotations = ConfirmedRotations.parseFrom(EvidenceFiles.readFile(disk, FILE_NAME));
            } catch (InvalidProtocolBufferException exception) {
                LOGGER.warn("Skipping the damaged file {}; the group and the peers repeat its contents", FILE_NAME);
            }
        }
    }

    /** Identifies the block that ends an epoch. The epoch's number would not, because two histories can both have it. */
    static long computeFingerprint(Certificate epochEnd) {
        return Hashes.sha256(epochEnd.getHeader()).asReadOnlyByteBuffer().getLong();
    }

    ConfirmedRotations getRotations() {
        return rotations;
    }

    /** Ignores a {@code fingerprint} that is older than the known one, or not yet in this replica's log. */
    void recordConfirmation(String peerId, long fingerprint) {
        if (fingerprint == rotations.getFingerprintsOrDefault(peerId, 0)) {
            return;
        }
        submitCheck(peerId, () -> {
            if (countEndedEpochs(fingerprint) > countConfirmedEpochs(peerId)) {
                rotations = rotations.toBuilder()
                        .putFingerprints(peerId, fingerprint)
                        .build();
                EvidenceFiles.replaceFile(disk, FILE_NAME, rotations);
            }
        });
    }

    /** Does nothing while an earlier check of {@code peerId} waits; the peer repeats its request. */
    private void submitCheck(String peerId, Runnable check) {
        if (!peersBeingChecked.add(peerId)) {
            return;
        }
        diskExecutor.execute(() -> {
            peersBeingChecked.remove(peerId);
            try {
                check.run();
            } catch (ApiException exception) {
                LOGGER.debug("Cannot check the rotation that {} confirmed: {}", peerId, exception.getMessage());
            }
        });
    }

    /** Returns the number of epochs whose end {@code peerId} has confirmed. Call it on the disk executor. */
    int countConfirmedEpochs(String peerId) {
        return countEndedEpochs(rotations.getFingerprintsOrDefault(peerId, 0));
    }

    private int countEndedEpochs(long fingerprint) {
        return listOwnFingerprints().indexOf(fingerprint) + 1;
    }

    private List<Long> listOwnFingerprints() {
        if (ownFingerprints.size() < context.getKeySet().getEpoch()) {
            history.getKeyHistory(context.getOrganizationId()).stream()
                    .skip(ownFingerprints.size())
                    .forEach(epochEnd -> ownFingerprints.add(computeFingerprint(epochEnd)));
        }
        return ownFingerprints;
    }
}
