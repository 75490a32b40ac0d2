package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies an organization's blocks in order, without executing them. Only {@link #verifyAhead} is thread-safe. */
public final class ChainVerifier {
    /** A block whose certificate and content may have been verified already. */
    public static final class Candidate {
        private final ArchivedBlock block;

        /** The keys under which the block has verified, or null. */
        private final @Nullable KeyHistory keys;

        private Candidate(ArchivedBlock block, @Nullable KeyHistory keys) {
            this.block = block;
            this.keys = keys;
        }

        public boolean isCertified() {
            return keys != null;
        }
    }

    private final List<Certificate> epochEnds;
    private volatile KeyHistory keys;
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
        return appendBlock(block, verifyBlock(keys, block, height + 1, headerHash));
    }

    /** Does the part of {@link #verifyNextBlock(Candidate)} that needs no earlier block, with the keys that are known so far. */
    public Candidate verifyAhead(ArchivedBlock block) {
        KeyHistory knownKeys = keys;
        try {
            ArchivedBlocks.verifyContent(block, knownKeys.verifyCertificate(block.getCertificate()));
            return new Candidate(block, knownKeys);
        } catch (VerificationException e) {
            return new Candidate(block, null); // An earlier block may yet introduce its keys.
        }
    }

    /** As {@link #verifyNextBlock(ArchivedBlock)}. It verifies the block again if the keys have changed meanwhile. */
    @SuppressWarnings("ReferenceEquality") // Each change of the keys creates an instance.
    public BlockHeader verifyNextBlock(Candidate candidate) throws VerificationException {
        if (candidate.keys != keys) {
            return verifyNextBlock(candidate.block);
        }
        BlockHeader header = Certificates.getTrustedHeader(candidate.block.getCertificate());
        verifyLink(header, height + 1, headerHash);
        return appendBlock(candidate.block, header);
    }

    private BlockHeader appendBlock(ArchivedBlock block, BlockHeader header) throws VerificationException {
        if (header.hasNextKeySet() && header.getKeyEpoch() == epochEnds.size()) {
            KeyHistory previousKeys = keys;
            keys = previousKeys.append(block.getCertificate());
            epochEnds.add(block.getCertificate());
        }
        height++;
        headerHash = Hashes.hashHeader(block.getCertificate().getHeader());
        return header;
    }

    public static BlockHeader verifyBlock(KeyHistory keys, ArchivedBlock block, long height, ByteString previousHash)
            throws VerificationException {
        BlockHeader header = keys.verifyCertificate(block.getCertificate());
        verifyLink(header, height, previousHash);
        ArchivedBlocks.verifyContent(block, header);
        return header;
    }

    private static void verifyLink(BlockHeader header, long height, ByteString previousHash)
            throws VerificationException {
        if (header.getHeight() != height || !header.getPreviousHash().equals(previousHash)) {
            throw new VerificationException("the block at height=" + header.getHeight()
                    + " does not follow the verified block " + (height - 1));
        }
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
