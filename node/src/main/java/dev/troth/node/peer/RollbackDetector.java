package dev.troth.node.peer;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.peer.EvidenceStore.StoredConflict;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReceptionReport;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts this replica if a peer holds a valid certificate that can never be part of this replica's log. That happens when
 * a majority of the organization was restored from old disks, and continuing would fork its history.
 *
 * <p>A certificate above the local height proves nothing, because this replica may be lagging. But block time never
 * decreases along a log, so a higher block with an earlier time than the local head cannot descend from that head. Nor can
 * a block above a read height that a leader has confirmed after the certificate arrived.
 *
 * <p>Retired keys may have leaked. A certificate that only they signed is therefore only listed if its peer has confirmed the
 * end of its epoch in this log, since a correct peer accepts only one history. Otherwise it suspends that peer's stream, and
 * only a second such peer causes a halt.
 *
 * <p>A retired peer's certificate is only logged. A recovery retires a silent peer in order to continue without the blocks that
 * it may hold, and this log takes no further message from it.
 */
final class RollbackDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);
    /** Ends the description of evidence that caused no halt. It is stored, so it must not change. */
    private static final String RETIRED_KEYS_SUFFIX = ", but only retired keys signed it";

    /** Release 0.3.0 halted for evidence with this suffix, which now suspends a stream. */
    private static final String UNCONFIRMED_ROTATION_SUFFIX = ", and it has not accepted the end of that key epoch";

    /** Ends the description of evidence that caused a halt although its keys are retired. It is stored too. */
    private static final String SEVERAL_PEERS_SUFFIX =
            " hold certificates of retired keys that contradict this replica's log";

    /** Ends the description of evidence that a replica found before it had caught up. It is stored too. */
    private static final String UNCONFIRMED_HISTORY_SUFFIX = ", which its group has not confirmed since its start";

    /** Within this time, a peer that accepts a rotation has said so to one replica, and that one has told the others. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

    private final PeerContext context;
    private final BlockHistory history;
    private final EvidenceStore evidence;
    private final RotationConfirmations confirmations;
    private final StreamSuspensions suspensions;
    private final Supplier<HistoryStatus> historyStatus;
    private final Executor diskExecutor;
    /** When each peer first disputed an epoch whose end it had not confirmed. Confined to the disk executor. */
    private final Map<DisputedEpoch, Long> firstDisputeNanos = new HashMap<>();

    private final Set<String> peersBeingChecked = ConcurrentHashMap.newKeySet();
    private final Set<String> peersReadingStore = ConcurrentHashMap.newKeySet();
    private final Set<String> loggedRetiredPeerIds = ConcurrentHashMap.newKeySet();
    /** The causes of earlier halts and suspensions whose first certificate this log has not yet been shown to contain. */
    private final List<StoredConflict> unresolvedConflicts = new CopyOnWriteArrayList<>();

    private record DisputedEpoch(String peerId, long epoch) {}

    RollbackDetector(
            PeerContext context,
            BlockHistory history,
            EvidenceStore evidence,
            RotationConfirmations confirmations,
            StreamSuspensions suspensions,
            Supplier<HistoryStatus> historyStatus,
            Executor diskExecutor) {
        this.historyStatus = historyStatus;
        this.context = context;
        this.history = history;
        this.evidence = evidence;
        this.confirmations = confirmations;
        this.suspensions = suspensions;
        this.diskExecutor = diskExecutor;
    }

    RotationConfirmations getConfirmations() {
        return confirmations;
    }

    boolean hasUnresolvedConflicts() {
        return !unresolvedConflicts.isEmpty();
    }

    /** Repeats an earlier halt from its evidence, without the peer. Call it before the first {@link #onCertified}. */
    void checkStoredEvidence() {
        ChainState state = context.getChainState();
        for (StoredConflict stored : evidence.listConflicts()) {
            ConflictEvidence conflict = stored.conflict();
            BlockHeader header = Certificates.getTrustedHeader(conflict.getFirst());
            if (!header.getOrganizationId().equals(context.getOrganizationId())
                    || (conflict.getDescription().endsWith(RETIRED_KEYS_SUFFIX)
                            && !StreamSuspensions.isSuspension(conflict))) {
                continue;
            }
            if (state == null || mayDescendFrom(header, state)) {
                unresolvedConflicts.add(stored);
            } else if (header.getHeight() > state.getHeight() || !isArchived(header.getHeight(), conflict.getFirst())) {
                applyStoredConflict(stored, state);
            }
        }
    }

    /** Continues {@link #checkStoredEvidence} through the blocks that follow the checkpoint. */
    void onCertified(ChainState state, Certificate certificate) {
        for (StoredConflict stored : List.copyOf(unresolvedConflicts)) {
            Certificate disputed = stored.conflict().getFirst();
            if (certificate.getHeader().equals(disputed.getHeader())) {
                unresolvedConflicts.remove(stored);
            } else if (!mayDescendFrom(Certificates.getTrustedHeader(disputed), state)) {
                unresolvedConflicts.remove(stored);
                applyStoredConflict(stored, state);
            }
        }
    }

    /** Releases 0.1.0 and 0.2.0 also halted for retired keys, and stored that evidence without a suffix. */
    private void applyStoredConflict(StoredConflict stored, ChainState state) {
        ConflictEvidence conflict = stored.conflict();
        String description = conflict.getDescription();
        if (StreamSuspensions.isSuspension(conflict) || description.endsWith(UNCONFIRMED_ROTATION_SUFFIX)) {
            suspensions.restoreSuspension(stored.peerId(), conflict);
        } else if (description.endsWith(SEVERAL_PEERS_SUFFIX)
                || Certificates.hasSignerIn(conflict.getFirst(), state.getKeySet())) {
            haltReplica(conflict);
        }
    }

    /** Ends the suspensions that are no longer needed, and halts if two remain. Call it periodically. */
    void checkSuspensions() {
        if (suspensions.getConflictsByPeer().isEmpty()) {
            return;
        }
        diskExecutor.execute(() -> {
            try {
                suspensions.resumeConfirmedStreams();
                List<String> peerIds =
                        List.copyOf(suspensions.getConflictsByPeer().keySet());
                if (peerIds.size() > 1) {
                    ConflictEvidence conflict = Objects.requireNonNull(
                            suspensions.getConflictsByPeer().get(peerIds.getLast()));
                    String description = String.join(" and ", peerIds) + SEVERAL_PEERS_SUFFIX;
                    storeAndHalt(
                            peerIds.getLast(),
                            conflict.toBuilder().setDescription(description).build());
                }
            } catch (ApiException exception) {
                LOGGER.debug("Cannot check the suspended streams: {}", exception.getMessage());
            }
        });
    }

    /**
     * Does nothing while an earlier certificate from {@code peerId} is being checked; the peer repeats it.
     *
     * @param remoteId the organization that delivered it: {@code peerId} or a relay
     */
    void submitCertificate(String peerId, String remoteId, Certificate certificate) {
        if (!peersBeingChecked.add(peerId)) {
            return;
        }
        diskExecutor.execute(() -> {
            peersBeingChecked.remove(peerId);
            try {
                checkCertificate(peerId, remoteId, certificate, /* readHeight= */ Long.MAX_VALUE);
            } catch (VerificationException | ApiException exception) {
                LOGGER.debug("Cannot check the certificate from {}: {}", peerId, exception.getMessage());
            }
        });
    }

    /**
     * Completes once no certificate of {@code reports} that a current key has signed has caused a halt.
     *
     * @param readHeight not below any height that was committed when the reports arrived
     */
    CompletableFuture<Void> checkReports(Map<String, ReceptionReport> reports, long readHeight) {
        var result = new CompletableFuture<Void>();
        diskExecutor.execute(() -> {
            reports.forEach((peerId, report) -> {
                for (Certificate certificate : List.of(report.getLastCertificate(), report.getEpochEnd())) {
                    try {
                        if (Certificates.hasSignerIn(certificate, context.getKeySet())) {
                            checkCertificate(peerId, peerId, certificate, readHeight);
                        }
                    } catch (VerificationException | ApiException exception) {
                        LOGGER.debug("Cannot check the report of {}: {}", peerId, exception.getMessage());
                    }
                }
            });
            // Queued behind a halt.
            diskExecutor.execute(() -> result.complete(null));
        });
        return result;
    }

    /** No block above {@code readHeight} was committed in this log when {@code certificate} arrived. */
    private void checkCertificate(String peerId, String remoteId, Certificate certificate, long readHeight)
            throws VerificationException {
        ChainState state = context.getChainState();
        if (state == null || state.getHeight() == 0) {
            return;
        }
        BlockHeader header = verifyInOwnEpoch(certificate);
        if (mayDescendFrom(header, state) && state.getHeight() < readHeight) {
            return;
        }
        long ownHeight = Math.min(header.getHeight(), state.getHeight());
        if (!history.isOffloaded(ownHeight)) {
            compareCertificates(
                    peerId, remoteId, certificate, history.readBlock(ownHeight).getCertificate());
        } else if (peersReadingStore.add(peerId)) {
            history.selectExecutor(ownHeight, diskExecutor).execute(() -> {
                try {
                    Certificate own = history.readBlock(ownHeight).getCertificate();
                    diskExecutor.execute(() -> compareOffloadedCertificate(peerId, remoteId, certificate, own));
                } catch (ApiException exception) {
                    LOGGER.debug("Cannot check the certificate from {}: {}", peerId, exception.getMessage());
                } finally {
                    peersReadingStore.remove(peerId);
                }
            });
        }
    }

    private void compareOffloadedCertificate(String peerId, String remoteId, Certificate certificate, Certificate own) {
        try {
            compareCertificates(peerId, remoteId, certificate, own);
        } catch (ApiException exception) {
            LOGGER.debug("Cannot check the certificate from {}: {}", peerId, exception.getMessage());
        }
    }

    /** {@code certificate} is verified. */
    private void compareCertificates(String peerId, String remoteId, Certificate certificate, Certificate own) {
        if (own.getHeader().equals(certificate.getHeader())) {
            return;
        }
        ChainState state = Objects.requireNonNull(context.getChainState());
        String organizationId = context.getOrganizationId();
        BlockHeader header = Certificates.getTrustedHeader(certificate);
        long ownHeight = Certificates.getTrustedHeader(own).getHeight();
        String description = peerId + " holds a certificate of " + organizationId + " for height " + header.getHeight()
                + " that contradicts this replica's block at height " + ownHeight;
        if (context.getRetirements().isRetired(peerId)) {
            if (loggedRetiredPeerIds.add(peerId)) {
                LOGGER.warn("Continuing, because that peer is retired: {}", description);
            }
            return;
        }
        ConflictEvidence.Builder conflict =
                ConflictEvidence.newBuilder().setFirst(certificate).setSecond(own);
        // A relay that holds the retired keys could have inserted the certificate.
        boolean isDirect = remoteId.equals(peerId);
        if (Certificates.hasSignerIn(certificate, state.getKeySet())) {
            String suffix = historyStatus.get() == HistoryStatus.CONFIRMED ? "" : UNCONFIRMED_HISTORY_SUFFIX;
            storeAndHalt(peerId, conflict.setDescription(description + suffix).build());
        } else if (!isDirect || !isConfirmationOverdue(peerId, header.getKeyEpoch())) {
            evidence.add(
                    peerId,
                    conflict.setDescription(description + RETIRED_KEYS_SUFFIX).build());
        } else if (!suspensions.isSuspended(peerId)) {
            suspensions.suspendStream(
                    peerId,
                    conflict.setDescription(description + RETIRED_KEYS_SUFFIX).build());
        }
    }

    private void storeAndHalt(String peerId, ConflictEvidence cause) {
        evidence.addWithoutLimit(peerId, cause);
        // Queued behind the write of the evidence.
        diskExecutor.execute(() -> haltReplica(cause));
    }

    /** Accepts any height, because the epoch may have lasted longer in a lost history than in this one. */
    private BlockHeader verifyInOwnEpoch(Certificate certificate) throws VerificationException {
        String organizationId = context.getOrganizationId();
        List<KeySet> keySets = KeySets.listEpochs(context.getInitialKeySet(), history.getKeyHistory(organizationId));
        int epoch = Math.clamp(Certificates.parseHeader(certificate).getKeyEpoch(), 0, keySets.size() - 1);
        return Certificates.verify(context.getFederation().getId(), organizationId, keySets.get(epoch), certificate);
    }

    private boolean isConfirmationOverdue(String peerId, long epoch) {
        if (epoch < confirmations.countConfirmedEpochs(peerId)) {
            return false;
        }
        long nowNanos = context.getEnvironment().getMonotonicNanos();
        long firstNanos = firstDisputeNanos.computeIfAbsent(new DisputedEpoch(peerId, epoch), _ -> nowNanos);
        return nowNanos - firstNanos >= CONFIRMATION_TIMEOUT.toNanos();
    }

    private static boolean mayDescendFrom(BlockHeader header, ChainState state) {
        return header.getHeight() > state.getHeight() && header.getTimeMillis() >= state.getTimeMillis();
    }

    private boolean isArchived(long height, Certificate certificate) {
        try {
            return history.readBlock(height).getCertificate().getHeader().equals(certificate.getHeader());
        } catch (ApiException exception) {
            LOGGER.warn("Cannot compare the evidence with the block at height={}: {}", height, exception.getMessage());
            return false;
        }
    }

    private void haltReplica(ConflictEvidence cause) {
        String advice = cause.getDescription().endsWith(UNCONFIRMED_HISTORY_SUFFIX)
                ? ": this replica's archive and that peer have different blocks. If the other replicas serve, move this data"
                        + " directory away, and start with an empty one. If they halt too, restore a data directory that has the"
                        + " lost certified blocks"
                : ": the organization lost certified blocks; restore a data directory that has them";
        context.getEnvironment().halt(new InvariantViolation(cause.getDescription() + advice));
    }
}
