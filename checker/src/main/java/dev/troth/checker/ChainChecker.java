package dev.troth.checker;

import static dev.troth.checker.Check.VERIFIABLE_LOG;

import com.google.protobuf.ByteString;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import java.util.ArrayList;
import java.util.List;

/** Verifies the certificates and the header chain of one organization, and compares its replicas. */
final class ChainChecker {
    private final String federationId;
    private final String organizationId;
    private final Violations violations;
    private final List<ByteString> headerHashes = new ArrayList<>();
    private KeySet keySet;
    private long timeMillis;

    ChainChecker(String federationId, String organizationId, KeySet initialKeySet, Violations violations) {
        this.federationId = federationId;
        this.organizationId = organizationId;
        this.keySet = initialKeySet;
        this.violations = violations;
    }

    long getHeight() {
        return headerHashes.size();
    }

    /** Returns the header of {@code block}, which must extend the chain. */
    BlockHeader append(ArchivedBlock block) throws VerificationException {
        BlockHeader header = Certificates.verify(federationId, organizationId, keySet, block.getCertificate());
        if (header.getHeight() != getHeight() + 1) {
            throw new VerificationException("its header has height " + header.getHeight());
        }
        if (getHeight() > 0 && !header.getPreviousHash().equals(headerHashes.getLast())) {
            throw new VerificationException("previous_hash is not the hash of the previous header");
        }
        if (header.getTimeMillis() < timeMillis) {
            throw new VerificationException("its time is before the previous block's");
        }
        if (!header.getInputsHash().equals(Hashes.hashInputs(block.getBlock()))) {
            throw new VerificationException("inputs_hash does not match the stored inputs");
        }
        headerHashes.add(Hashes.hashHeader(block.getCertificate().getHeader()));
        timeMillis = header.getTimeMillis();
        if (header.hasNextKeySet()) {
            keySet = header.getNextKeySet();
        }
        return header;
    }

    /** A header covers all earlier ones, so a replica's last block alone is enough to compare its whole log. */
    void compareReplica(ReplicaLog log) throws VerificationException {
        for (ArchivedBlock block : log.blocks()) {
            long height = Certificates.parseHeader(block.getCertificate()).getHeight();
            ByteString hash = Hashes.hashHeader(block.getCertificate().getHeader());
            if (height < 1 || height > getHeight()) {
                violations.add(
                        Check.DURABILITY,
                        "%s/%s has certified block %d, but the final log ends at %d",
                        organizationId,
                        log.replicaId(),
                        height,
                        getHeight());
                return;
            }
            if (!hash.equals(headerHashes.get((int) height - 1))) {
                violations.add(VERIFIABLE_LOG, "%s/%s diverges at height %d", organizationId, log.replicaId(), height);
                return;
            }
        }
    }
}
