package dev.troth.node.tls;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeyProof;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/**
 * Creates and verifies proofs that a TLS server holds a member's signing key. They depend on no clock.
 *
 * @param knownKeySet the latest key set that this replica has certified
 * @param keyHistory the certificate that ends each of the organization's key epochs
 */
public record KeyProofs(
        String federationId,
        Supplier<KeySet> knownKeySet,
        Supplier<List<Certificate>> keyHistory,
        Supplier<List<SigningKey>> signingKeys) {

    /** The challenge covers both ends of its connection, so a server cannot relay it to the true member. */
    static ByteString createChallenge(ByteString nonce, X509Certificate client, X509Certificate server) {
        return hashPublicKey(client).concat(hashPublicKey(server)).concat(nonce);
    }

    /** Signs with every key, because the verifier may know a later epoch than this replica. */
    ByteString createProof(ByteString challenge) {
        KeyProof.Builder proof = KeyProof.newBuilder().addAllKeyHistory(keyHistory.get());
        signingKeys.get().forEach(key -> proof.addSignatures(key.signChallenge(challenge)));
        return proof.build().toByteString();
    }

    /** Requires a signature by the key of {@code name} in the latest epoch that either replica knows. */
    void verifyProof(ReplicaName name, ByteString challenge, ByteString proofBytes) throws VerificationException {
        KeyProof proof = Protobufs.parse(KeyProof.parser(), proofBytes, "the key proof");
        KeySet keySet = KeySets.followEpochEnds(
                federationId, name.organizationId(), knownKeySet.get(), proof.getKeyHistoryList());
        for (Member member : keySet.getMembersList()) {
            if (member.getId().equals(name.replicaId())
                    && proof.getSignaturesList().stream()
                            .anyMatch(signature -> SigningKey.isValidChallengeSignature(
                                    member.getPublicKey(), challenge, signature))) {
                return;
            }
        }
        throw new VerificationException("it lacks that replica's signing key of key epoch " + keySet.getEpoch());
    }

    private static ByteString hashPublicKey(X509Certificate certificate) {
        return Hashes.sha256(ByteString.copyFrom(certificate.getPublicKey().getEncoded()));
    }
}
