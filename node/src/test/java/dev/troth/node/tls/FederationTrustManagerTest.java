package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.key.ReplicaName;
import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class FederationTrustManagerTest {
    private final CertificateAuthority north = CertificateAuthority.create("north");

    @Test
    void acceptsCertificateFromReloadedAuthority() throws CertificateException {
        var reloaded = CertificateAuthority.fromPem(north.getCertificatePem(), north.getPrivateKeyPem());
        TlsIdentity identity = reloaded.issue("replica-2", List.of("localhost", "127.0.0.1", "[::1]"));

        verifyIdentity(identity, north, CertificateAuthority.create("south"));

        X509Certificate certificate = identity.parseCertificate();
        assertThat(ReplicaName.fromCertificate(certificate)).isEqualTo(new ReplicaName("north", "replica-2"));
        assertThat(certificate.getSubjectAlternativeNames())
                .containsExactly(
                        List.of(2, "localhost"),
                        List.of(7, "127.0.0.1"),
                        List.of(7, "0:0:0:0:0:0:0:1"),
                        List.of(2, "replica.troth.internal"));
        assertThat(identity.toString()).doesNotContain("PRIVATE KEY");
    }

    @Test
    void refusesIdentityThatAnotherOrganizationIssued() {
        // South's entry in the federation is a trusted CA that issues certificates in north's name.
        var south = CertificateAuthority.create("north");
        TlsIdentity forged = south.issue("replica-1", List.of("localhost"));

        assertThatThrownBy(() -> verifyIdentity(forged, north, south))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("north/replica-1 is not valid under its organization's CA");
    }

    @Test
    void explainsMalformedPem() {
        assertThatThrownBy(() -> CertificateAuthority.fromPem(north.getCertificatePem(), north.getCertificatePem()))
                .hasMessageContaining("PKCS #8");
        assertThatThrownBy(() -> CertificateAuthority.fromPem("text", north.getPrivateKeyPem()))
                .hasMessageContaining("not a PEM X.509 certificate");
    }

    private static void verifyIdentity(TlsIdentity identity, CertificateAuthority north, CertificateAuthority south)
            throws CertificateException {
        var trustManager = new FederationTrustManager(InstantSource.system());
        trustManager.setFederation(Federation.newBuilder()
                .addOrganizations(Organization.newBuilder().setId("north").setCaCertificate(north.getCertificatePem()))
                .addOrganizations(Organization.newBuilder().setId("south").setCaCertificate(south.getCertificatePem()))
                .build());
        trustManager.checkClientTrusted(new X509Certificate[] {identity.parseCertificate()}, "EC");
    }
}
