package dev.troth.node.replica.archive;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the certificates of blocks that a state transfer has skipped, and that this replica therefore never executes. */
public record SkippedBlockVerifier(
        ArchivedHistory history, String federationId, String organizationId, KeySet initialKeySet) {
    private static final Logger LOGGER = LoggerFactory.getLogger(SkippedBlockVerifier.class);

    /** Returns the first of {@code blocks} that form a hash chain in one key epoch, or none if its last header is not certified. */
    public List<ArchivedBlock> selectCertifiedBlocks(List<ArchivedBlock> blocks) {
        try {
            int count = 0;
            long epoch = 0;
            for (; count < blocks.size(); count++) {
                BlockHeader header = Certificates.parseHeader(blocks.get(count).getCertificate());
                if (count > 0
                        && (header.getKeyEpoch() != epoch
                                || !header.getPreviousHash()
                                        .equals(Hashes.hashHeader(blocks.get(count - 1)
                                                .getCertificate()
                                                .getHeader())))) {
                    break;
                }
                epoch = header.getKeyEpoch();
            }
            KeySet keySet = count == 0 ? null : history.findKeySet(initialKeySet, epoch);
            if (keySet == null) {
                return List.of();
            }
            Certificates.verify(
                    federationId, organizationId, keySet, blocks.get(count - 1).getCertificate());
            return blocks.subList(0, count);
        } catch (VerificationException exception) {
            LOGGER.warn("Another replica sent an invalid certificate: {}", exception.getMessage());
            return List.of();
        }
    }
}
