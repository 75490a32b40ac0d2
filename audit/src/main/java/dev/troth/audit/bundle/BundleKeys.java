package dev.troth.audit.bundle;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.proto.BatchProof;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BundleKeyHistory;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The verified keys of every organization, as far as a bundle's key histories reach. */
public final class BundleKeys {
    /** Collects the key histories that the certificates of an export need. */
    public static final class Collector {
        private final SortedMap<String, Long> lastEpochs = new TreeMap<>();

        public void addCertificate(Certificate certificate) {
            BlockHeader header = Certificates.getTrustedHeader(certificate);
            if (header.getKeyEpoch() > 0) {
                lastEpochs.merge(header.getOrganizationId(), header.getKeyEpoch(), Math::max);
            }
        }

        public List<BundleKeyHistory> listHistories(Function<String, List<Certificate>> getKeyHistory) {
            return lastEpochs.entrySet().stream()
                    .map(entry -> BundleKeyHistory.newBuilder()
                            .setOrganizationId(entry.getKey())
                            .addAllEpochEnds(
                                    getKeyHistory.apply(entry.getKey()).subList(0, Math.toIntExact(entry.getValue())))
                            .build())
                    .toList();
        }
    }

    private final Map<String, KeyHistory> histories = new HashMap<>();

    public BundleKeys(Federation federation, List<BundleKeyHistory> keyHistories) throws VerificationException {
        for (BundleKeyHistory history : keyHistories) {
            String id = history.getOrganizationId();
            if (histories.put(id, KeyHistory.verify(federation, id, history.getEpochEndsList())) != null) {
                throw new VerificationException("key_histories lists " + id + " twice");
            }
        }
        for (Organization organization : federation.getOrganizationsList()) {
            histories.putIfAbsent(organization.getId(), KeyHistory.verify(federation, organization.getId(), List.of()));
        }
    }

    public BlockHeader verifyCertificate(String organizationId, Certificate certificate) throws VerificationException {
        return getHistory(organizationId).verifyCertificate(certificate);
    }

    public VerifiedBatch verifyBatch(BatchProof batch) throws VerificationException {
        BlockHeader header = Certificates.parseHeader(batch.getCertificate());
        if (batch.getKeyHistoryCount() > 0) {
            throw new VerificationException("a batch at height " + header.getHeight() + " has its own key_history");
        }
        return VerifiedBatch.verify(getHistory(header.getOrganizationId()), batch);
    }

    private KeyHistory getHistory(String organizationId) throws VerificationException {
        KeyHistory history = histories.get(organizationId);
        if (history == null) {
            throw new VerificationException("the federation file has no organization \"" + organizationId + "\"");
        }
        return history;
    }
}
