package dev.troth.ledger.key;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.Certificate;
import dev.troth.proto.EpochAttestation;
import dev.troth.proto.KeySet;
import dev.troth.proto.MembershipProof;
import java.util.HashSet;
import java.util.Set;

/** Counts the members of the latest certified key set that have answered one challenge. Not thread-safe. */
public final class AttestationTally {
    private final MembershipChallenge challenge;
    private final KeyHistoryStore store;
    private final Set<EpochAttestation> attestations = new HashSet<>();
    private KeyHistory history;

    /** It continues {@code history} from {@code store}, and adds to both. */
    public AttestationTally(MembershipChallenge challenge, KeyHistory history, KeyHistoryStore store) {
        this.challenge = challenge;
        this.store = store;
        this.history = store.extendHistory(history);
    }

    public KeyHistory getHistory() {
        return history;
    }

    public void addProof(MembershipProof proof) throws VerificationException {
        proof.getAttestationsList().stream().limit(KeySets.MAX_MEMBER_COUNT).forEach(attestations::add);
        for (Certificate epochEnd : proof.getKeyHistoryList()) {
            if (Certificates.parseHeader(epochEnd).getKeyEpoch()
                    == history.getLatestKeySet().getEpoch()) {
                long epoch = history.getLatestKeySet().getEpoch();
                history = history.append(epochEnd);
                store.writeEpochEnd(epoch, epochEnd);
            }
        }
    }

    public boolean hasMajority() {
        return countMembers() >= KeySets.getQuorum(history.getLatestKeySet());
    }

    public String describeShortfall() {
        KeySet keySet = history.getLatestKeySet();
        boolean hasInvalidAttestation = attestations.stream()
                .anyMatch(attestation -> attestation.getEpoch() == keySet.getEpoch()
                        && !challenge.isValidAttestation(keySet, attestation));
        boolean mayHaveLostEpoch = keySet.getEpoch() > 0
                && attestations.stream().anyMatch(attestation -> !challenge.isValidAttestation(keySet, attestation));
        return "only " + countMembers() + " of the " + keySet.getMembersCount() + " members of "
                + challenge.organizationId() + " confirmed key epoch " + keySet.getEpoch()
                + (hasInvalidAttestation ? "; a signature does not match the id and keys of the federation file" : "")
                + (mayHaveLostEpoch
                        ? "; if a site recovery has lost that epoch, delete " + store.getDirectory()
                                + " and restart the client"
                        : "");
    }

    private long countMembers() {
        KeySet keySet = history.getLatestKeySet();
        return attestations.stream()
                .filter(attestation -> challenge.isValidAttestation(keySet, attestation))
                .mapToInt(attestation -> attestation.getSignature().getMemberIndex())
                .distinct()
                .count();
    }
}
