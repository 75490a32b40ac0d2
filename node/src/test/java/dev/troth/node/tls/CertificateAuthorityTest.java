package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
    @Test
    void issuesNoCertificateThatOutlivesIt() throws Exception {
        Instant tomorrow = Instant.now().plus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);

        TlsIdentity identity = createAuthority(tomorrow).issue("replica-1", List.of("127.0.0.1"));

        assertThat(parseCertificate(identity.certificatePem()).getNotAfter().toInstant())
                .isEqualTo(tomorrow);
        assertThatThrownBy(() ->
                        createAuthority(tomorrow.minus(2, ChronoUnit.DAYS)).issue("replica-1", List.of("127.0.0.1")))
                .hasMessageContaining("expired at");
    }

    private static CertificateAuthority createAuthority(Instant notAfter) throws Exception {
        CertificateAuthority original = CertificateAuthority.create("north");
        X509CertificateHolder template = parseCertificate(original.getCertificatePem());
        var builder = new X509v3CertificateBuilder(
                template.getIssuer(),
                BigInteger.ONE,
                template.getNotBefore(),
                Date.from(notAfter),
                template.getSubject(),
                template.getSubjectPublicKeyInfo());
        var pem = new StringWriter();
        try (var writer = new JcaPEMWriter(pem)) {
            writer.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(Pem.parsePrivateKey(original.getPrivateKeyPem()))));
        }
        return CertificateAuthority.fromPem(pem.toString(), original.getPrivateKeyPem());
    }

    private static X509CertificateHolder parseCertificate(String pem) throws Exception {
        try (var parser = new PEMParser(new StringReader(pem))) {
            return (X509CertificateHolder) parser.readObject();
        }
    }
}
