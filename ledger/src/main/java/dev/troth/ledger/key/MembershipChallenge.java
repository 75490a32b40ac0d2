package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.proto.EpochAttestation;
import dev.troth.proto.KeySet;

/** A client's request that the members of an organization attest their latest key epoch. */
public record MembershipChallenge(String federationId, String organizationId, String nonce) {
    /** Returns whether a member of {@code keySet} has attested its epoch in answer to this challenge. */
    public boolean isValidAttestation(KeySet keySet, EpochAttestation attestation) {
        int index = attestation.getSignature().getMemberIndex();
        return attestation.getEpoch() == keySet.getEpoch()
                && index >= 0
                && index < keySet.getMembersCount()
                && Signatures.isValid(
                        keySet.getMembers(index).getPublicKey(),
                        encodeAttestation(keySet.getEpoch()),
                        attestation.getSignature().getSignature());
    }

    ByteString encodeAttestation(long epoch) {
        return Signatures.EPOCH_ATTESTATION_CONTEXT.concat(
                ByteString.copyFromUtf8(String.join("\0", federationId, organizationId, Long.toString(epoch), nonce)));
    }
}
