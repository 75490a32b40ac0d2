package dev.troth.audit.bundle;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.BundleKeyHistory;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The verified certificates and batch proofs of one bundle block. */
record BundleCertificates(BlockHeader header, List<VerifiedBatch> batches) {
    private sealed interface Result {}

    private record Valid(BundleCertificates certificates) implements Result {}

    private record Invalid(VerificationException failure) implements Result {}

    /** Returns one result per block, in the bundle's order. Signatures are most of a bundle's cost, so it runs in parallel. */
    static List<BundleCertificates> verifyAll(Federation federation, AuditBundle bundle) throws VerificationException {
        Map<String, KeyHistory> keys = verifyKeyHistories(federation, bundle);
        String homeId = Identifiers.getOrganizationId(bundle.getRoundId());
        List<Result> results = bundle.getBlocksList().parallelStream()
                .<Result>map(block -> {
                    try {
                        return new Valid(verifyBlock(keys, homeId, block));
                    } catch (VerificationException e) {
                        return new Invalid(e);
                    }
                })
                .toList();
        List<BundleCertificates> verified = new ArrayList<>();
        for (Result result : results) {
            switch (result) {
                case Valid valid -> verified.add(valid.certificates());
                case Invalid invalid -> throw invalid.failure();
            }
        }
        return verified;
    }

    private static Map<String, KeyHistory> verifyKeyHistories(Federation federation, AuditBundle bundle)
            throws VerificationException {
        Map<String, KeyHistory> keys = new HashMap<>();
        for (BundleKeyHistory history : bundle.getKeyHistoriesList()) {
            String id = history.getOrganizationId();
            if (keys.put(id, KeyHistory.verify(federation, id, history.getEpochEndsList())) != null) {
                throw new VerificationException("key_histories lists " + id + " twice");
            }
        }
        for (Organization organization : federation.getOrganizationsList()) {
            keys.putIfAbsent(organization.getId(), KeyHistory.verify(federation, organization.getId(), List.of()));
        }
        return keys;
    }

    private static BundleCertificates verifyBlock(Map<String, KeyHistory> keys, String homeId, BundleBlock block)
            throws VerificationException {
        BlockHeader header = getKeys(keys, homeId).verifyCertificate(block.getCertificate());
        List<VerifiedBatch> batches = new ArrayList<>();
        for (BatchProof batch : block.getBatchesList()) {
            if (batch.getKeyHistoryCount() > 0) {
                throw new VerificationException("a batch at height " + header.getHeight() + " has its own key_history");
            }
            String sender = Certificates.parseHeader(batch.getCertificate()).getOrganizationId();
            batches.add(VerifiedBatch.verify(getKeys(keys, sender), batch));
        }
        return new BundleCertificates(header, batches);
    }

    private static KeyHistory getKeys(Map<String, KeyHistory> keys, String organizationId)
            throws VerificationException {
        KeyHistory history = keys.get(organizationId);
        if (history == null) {
            throw new VerificationException("the federation file has no organization \"" + organizationId + "\"");
        }
        return history;
    }
}
