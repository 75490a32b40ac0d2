package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Verifies an organization's blocks in order, without executing them. Not thread-safe. */
public final class ChainVerifier {
    private final List<Certificate> epochEnds;
    private KeyHistory keys;
    private long height;
    private ByteString headerHash;

    /**
     * Continues after the verified block with {@code height} and {@code headerHash}.
     *
     * @param epochEnds the certificate that ends each key epoch; it may be ahead of {@code height}
     */
    public ChainVerifier(
            Federation federation,
            String organizationId,
            List<Certificate> epochEnds,
            long height,
            ByteString headerHash)
            throws VerificationException {
        this.epochEnds = new ArrayList<>(epochEnds);
        this.keys = KeyHistory.verify(federation, organizationId, epochEnds);
        this.height = height;
        this.headerHash = headerHash;
    }

    /** Verifies the block's certificate, its content and its link to the previous block. A failure changes nothing. */
    public BlockHeader verifyNextBlock(ArchivedBlock block) throws VerificationException {
        BlockHeader header = verifyBlock(keys, block, height + 1, headerHash);
        if (header.hasNextKeySet() && header.getKeyEpoch() == epochEnds.size()) {
            keys = keys.append(block.getCertificate());
            epochEnds.add(block.getCertificate());
        }
        height++;
        headerHash = Hashes.hashHeader(block.getCertificate().getHeader());
        return header;
    }

    public static BlockHeader verifyBlock(KeyHistory keys, ArchivedBlock block, long height, ByteString previousHash)
            throws VerificationException {
        BlockHeader header = keys.verifyCertificate(block.getCertificate());
        if (header.getHeight() != height || !header.getPreviousHash().equals(previousHash)) {
            throw new VerificationException("the block at height=" + header.getHeight()
                    + " does not follow the verified block " + (height - 1));
        }
        ArchivedBlocks.verifyContent(block, header);
        return header;
    }

    public long getHeight() {
        return height;
    }

    public ByteString getHeaderHash() {
        return headerHash;
    }

    public List<Certificate> getEpochEnds() {
        return Collections.unmodifiableList(epochEnds);
    }
}
