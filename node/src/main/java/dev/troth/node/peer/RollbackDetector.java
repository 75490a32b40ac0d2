package dev.troth.node.peer;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.protocol.ApiException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts this replica if a peer holds a valid certificate that can never be part of this replica's log. That happens when
 * a majority of the organization was restored from old disks, and continuing would fork its history.
 *
 * <p>A certificate above the local height proves nothing, because this replica may be lagging. But block time never
 * decreases along a log, so a higher block with an earlier time than the local head cannot descend from that head.
 */
final class RollbackDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(RollbackDetector.class);

    private final PeerContext context;
    private final BlockHistory history;
    private final EvidenceStore evidence;
    private final Executor diskExecutor;
    private final Set<String> peersBeingChecked = ConcurrentHashMap.newKeySet();

    RollbackDetector(PeerContext context, BlockHistory history, EvidenceStore evidence, Executor diskExecutor) {
        this.context = context;
        this.history = history;
        this.evidence = evidence;
        this.diskExecutor = diskExecutor;
    }

    /** Does nothing while an earlier certificate from {@code peerId} is being checked; the peer repeats it. */
    void submitCertificate(String peerId, Certificate certificate) {
        if (!peersBeingChecked.add(peerId)) {
            return;
        }
        diskExecutor.execute(() -> {
            peersBeingChecked.remove(peerId);
            try {
                checkCertificate(peerId, certificate);
            } catch (VerificationException | ApiException exception) {
                LOGGER.debug("Cannot check the certificate from {}: {}", peerId, exception.getMessage());
            }
        });
    }

    private void checkCertificate(String peerId, Certificate certificate) throws VerificationException {
        ChainState state = context.getChainState();
        if (state == null || state.getHeight() == 0) {
            return;
        }
        String organizationId = context.getOrganizationId();
        BlockHeader header = KeyHistory.verify(
                        context.getFederation(), organizationId, history.getKeyHistory(organizationId))
                .verifyCertificate(certificate);
        if (header.getHeight() > state.getHeight() && header.getTimeMillis() >= state.getTimeMillis()) {
            return;
        }
        long ownHeight = Math.min(header.getHeight(), state.getHeight());
        Certificate own = history.readBlock(ownHeight).getCertificate();
        if (own.getHeader().equals(certificate.getHeader())) {
            return;
        }
        String description = peerId + " holds a certificate of " + organizationId + " for height " + header.getHeight()
                + " that contradicts this replica's block at height " + ownHeight;
        evidence.add(
                peerId,
                ConflictEvidence.newBuilder()
                        .setDescription(description)
                        .setFirst(certificate)
                        .setSecond(own)
                        .build());
        // Queued behind the write of the evidence.
        diskExecutor.execute(() -> context.getEnvironment()
                .halt(new InvariantViolation(description
                        + ": the organization lost certified blocks; restore a data directory that has them")));
    }
}
