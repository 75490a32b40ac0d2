package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
    @Test
    void issuesACertificateThatApplesClientsAccept() {
        X509Certificate issued = issue(CertificateAuthority.create("north"));

        assertThat(Duration.between(
                        issued.getNotBefore().toInstant(), issued.getNotAfter().toInstant()))
                .isBetween(Duration.ofDays(800), Duration.ofDays(825).minusSeconds(1));
    }

    @Test
    void issuesNoCertificateThatOutlivesTheAuthority() {
        Instant tomorrow = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);

        assertThat(issue(CertificateAuthority.create("north", tomorrow))
                        .getNotAfter()
                        .toInstant())
                .isEqualTo(tomorrow);
        assertThatThrownBy(() -> issue(CertificateAuthority.create("north", tomorrow.minus(Duration.ofDays(2)))))
                .hasMessageContaining("the CA of north expired");
    }

    private static X509Certificate issue(CertificateAuthority authority) {
        return authority.issue("replica-1", List.of("127.0.0.1")).parseCertificate();
    }
}
