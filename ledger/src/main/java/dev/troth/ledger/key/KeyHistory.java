package dev.troth.ledger.key;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The verified key epochs of one organization, from the federation file's epoch 0. Immutable. */
public final class KeyHistory {
    private record Epoch(KeySet keySet, long firstHeight) {}

    private final String federationId;
    private final String organizationId;
    private final List<Epoch> epochs;

    private KeyHistory(String federationId, String organizationId, List<Epoch> epochs) {
        this.federationId = federationId;
        this.organizationId = organizationId;
        this.epochs = epochs;
    }

    /** Verifies {@code epochEnds}, the certificate of the last block of each epoch from 0. */
    public static KeyHistory verify(Federation federation, String organizationId, List<Certificate> epochEnds)
            throws VerificationException {
        KeySet initialKeySet = KeySets.findInitialKeySet(federation, organizationId);
        if (initialKeySet == null) {
            String name = Identifiers.isValidName(organizationId) ? organizationId : "with a malformed id";
            throw new VerificationException("federation " + federation.getId() + " has no organization " + name);
        }
        var history = new KeyHistory(federation.getId(), organizationId, List.of(new Epoch(initialKeySet, 1)));
        for (Certificate epochEnd : epochEnds) {
            history = history.append(epochEnd);
        }
        return history;
    }

    public KeySet getLatestKeySet() {
        return epochs.getLast().keySet();
    }

    /** Returns the ids that an earlier key set lists and the latest does not. */
    public Set<String> listFormerMemberIds() {
        Set<String> ids = new TreeSet<>();
        epochs.forEach(epoch -> epoch.keySet().getMembersList().forEach(member -> ids.add(member.getId())));
        getLatestKeySet().getMembersList().forEach(member -> ids.remove(member.getId()));
        return ids;
    }

    /** Returns this history extended by the certificate that ends its last epoch. */
    public KeyHistory append(Certificate epochEnd) throws VerificationException {
        BlockHeader header = verifyInEpoch(epochEnd, epochs.size() - 1);
        List<Epoch> extended = new ArrayList<>(epochs);
        extended.add(new Epoch(KeySets.getSuccessor(header), header.getHeight() + 1));
        return new KeyHistory(federationId, organizationId, extended);
    }

    /** Returns the header if the keys that were in force at its height certified it. */
    public BlockHeader verifyCertificate(Certificate certificate) throws VerificationException {
        long epoch = Certificates.parseHeader(certificate).getKeyEpoch();
        if (epoch < 0 || epoch >= epochs.size()) {
            throw new VerificationException("a certificate of " + organizationId + " has key_epoch " + epoch
                    + ", but the key history ends at epoch " + (epochs.size() - 1));
        }
        return verifyInEpoch(certificate, (int) epoch);
    }

    private BlockHeader verifyInEpoch(Certificate certificate, int index) throws VerificationException {
        Epoch epoch = epochs.get(index);
        BlockHeader header = Certificates.verify(federationId, organizationId, epoch.keySet(), certificate);
        boolean retired = index + 1 < epochs.size()
                && header.getHeight() >= epochs.get(index + 1).firstHeight();
        if (retired || header.getHeight() < epoch.firstHeight()) {
            throw new VerificationException("key epoch " + index + " of " + organizationId
                    + " was not in force at height " + header.getHeight());
        }
        return header;
    }
}
