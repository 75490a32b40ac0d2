package dev.troth.checker;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;

/** Verifies the certificates and the header chain of one organization. Each block passes the three methods in order. */
final class ChainChecker {
    private final String federationId;
    private final String organizationId;
    private KeySet nextKeySet;
    private ByteString headerHash = ByteString.EMPTY;
    private long height;
    private long timeMillis;

    ChainChecker(String federationId, String organizationId, KeySet initialKeySet) {
        this.federationId = federationId;
        this.organizationId = organizationId;
        this.nextKeySet = initialKeySet;
    }

    /** Returns the keys that must have signed {@code block}, provided that the blocks before it verify. */
    KeySet advanceKeySet(ArchivedBlock block) {
        KeySet keySet = nextKeySet;
        try {
            BlockHeader header = Certificates.parseHeader(block.getCertificate());
            nextKeySet = header.hasNextKeySet() ? header.getNextKeySet() : keySet;
            return keySet;
        } catch (VerificationException _) {
            return keySet; // verifyBlock reports it.
        }
    }

    /** Returns the certified header. Thread-safe. */
    BlockHeader verifyBlock(ArchivedBlock block, KeySet keySet) throws VerificationException {
        BlockHeader header = Certificates.verify(federationId, organizationId, keySet, block.getCertificate());
        if (!header.getInputsHash().equals(Hashes.hashInputs(block.getBlock()))) {
            throw new VerificationException("inputs_hash does not match the stored inputs");
        }
        return header;
    }

    /** Requires that {@code block}, whose header is {@code header}, extends the chain. */
    void append(BlockHeader header, ArchivedBlock block) throws VerificationException {
        if (header.getHeight() != height + 1) {
            throw new VerificationException("its header has height " + header.getHeight());
        }
        if (height > 0 && !header.getPreviousHash().equals(headerHash)) {
            throw new VerificationException("previous_hash is not the hash of the previous header");
        }
        if (header.getTimeMillis() < timeMillis) {
            throw new VerificationException("its time is before the previous block's");
        }
        height++;
        headerHash = Hashes.hashHeader(block.getCertificate().getHeader());
        timeMillis = header.getTimeMillis();
    }
}
