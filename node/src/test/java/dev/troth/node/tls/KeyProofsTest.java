package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.ReplicaName;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyProofsTest {
    private static final ReplicaName NAME = new ReplicaName("north", "replica-1");
    private static final ByteString NONCE = ByteString.copyFromUtf8("nonce");

    private final CertificateAuthority authority = CertificateAuthority.create("north");
    private final X509Certificate client = issueCertificate();
    private final X509Certificate server = issueCertificate();
    private final ByteString challenge = KeyProofs.createChallenge(NONCE, client, server);
    private final GroupKeys initial = new GroupKeys(0);
    private final GroupKeys rotated = new GroupKeys(1);

    @Test
    void followsOnlyACertifiedRotation() throws VerificationException {
        ByteString proof = rotated.createProofs("replica-1", initial.certifySuccessor(rotated))
                .createProof(challenge);

        initial.createProofs("replica-3").verifyProof(NAME, challenge, proof);
        assertRefused(initial, rotated.createProofs("replica-1"), challenge);
        assertRefused(initial, rotated.createProofs("replica-1", rotated.certifySuccessor(rotated)), challenge);
    }

    @Test
    void refusesARetiredKeyAndAnotherMembersKey() {
        assertRefused(rotated, initial.createProofs("replica-1"), challenge);
        assertRefused(initial, initial.createProofs("replica-2"), challenge);
    }

    @Test
    void refusesAReplayedOrRelayedProof() {
        KeyProofs prover = initial.createProofs("replica-1");

        assertRefused(initial, prover, KeyProofs.createChallenge(ByteString.copyFromUtf8("earlier"), client, server));
        assertRefused(initial, prover, KeyProofs.createChallenge(NONCE, issueCertificate(), server));
        assertRefused(initial, prover, KeyProofs.createChallenge(NONCE, client, issueCertificate()));
    }

    private void assertRefused(GroupKeys knownKeys, KeyProofs prover, ByteString signedChallenge) {
        ByteString proof = prover.createProof(signedChallenge);
        assertThatThrownBy(() -> knownKeys.createProofs("replica-3").verifyProof(NAME, challenge, proof))
                .isInstanceOf(VerificationException.class);
    }

    private X509Certificate issueCertificate() {
        return authority.issue("replica-1", List.of("127.0.0.1")).parseCertificate();
    }
}
