package dev.troth.audit.bundle;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.Federation;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;

/** The verified certificates and batch proofs of one bundle block. */
record BundleCertificates(BlockHeader header, List<VerifiedBatch> batches) {
    /** Returns one result per block, in the bundle's order. */
    static List<BundleCertificates> verifyAll(Federation federation, AuditBundle bundle) throws VerificationException {
        BundleKeys keys = new BundleKeys(federation, bundle.getKeyHistoriesList());
        String homeId = Identifiers.getOrganizationId(bundle.getRoundId());
        return ParallelVerification.verifyAll(bundle.getBlocksList(), block -> verifyBlock(keys, homeId, block));
    }

    private static BundleCertificates verifyBlock(BundleKeys keys, String homeId, BundleBlock block)
            throws VerificationException {
        BlockHeader header = keys.verifyCertificate(homeId, block.getCertificate());
        List<VerifiedBatch> batches = new ArrayList<>();
        for (BatchProof batch : block.getBatchesList()) {
            batches.add(keys.verifyBatch(batch));
        }
        return new BundleCertificates(header, batches);
    }
}
