package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.digest.StateSum;
import dev.troth.core.digest.StateSumTracker;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.proto.SnapshotManifest;
import java.util.random.RandomGenerator;

/**
 * Checks a copy of a state store against a certified digest. The digest covers all that execution reads. A projection's rows
 * are outside it: they were written in the same atomic batches, and the store's own checksums protect them.
 */
record CopyVerifier(Federation federation, String organizationId, RandomGenerator random) {
    /** Reads all of {@code copy}. */
    void verifyCopy(SnapshotManifest manifest, StateReader copy) throws VerificationException {
        BlockHeader header = KeyHistory.verify(federation, organizationId, manifest.getKeyHistoryList())
                .verifyCertificate(manifest.getCertificate());
        long height = BlockExecutor.readStoredHeight(copy);
        if (height != manifest.getHeight()) {
            throw new VerificationException("it has height=" + height + ", expected height=" + manifest.getHeight());
        }
        checkDigest(
                "its rows",
                StateSum.computeSum(copy, new KeyHasher(random.nextLong())).getDigest(),
                header);
        checkDigest("its stored sum", new StateSumTracker(copy, height).getDigest(), header);
    }

    private static void checkDigest(String subject, ByteString digest, BlockHeader header)
            throws VerificationException {
        if (!digest.equals(header.getStateDigest())) {
            throw new VerificationException(
                    "the digest of " + subject + " is not the state_digest certified at height=" + header.getHeight());
        }
    }
}
