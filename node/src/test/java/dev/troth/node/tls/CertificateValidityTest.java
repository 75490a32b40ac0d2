package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class CertificateValidityTest {
    private final CertificateAuthority authority = CertificateAuthority.create("north");
    private final X509Certificate certificate =
            authority.issue("replica-1", List.of("localhost")).parseCertificate();
    private final Federation federation = Federation.newBuilder()
            .addOrganizations(Organization.newBuilder().setId("north").setCaCertificate(authority.getCertificatePem()))
            .build();

    @Test
    void acceptsACertificateWhenTheLocalClockIsFarBehind() {
        assertThatCode(() -> FederationTrustManager.verifyIssuer(federation, certificate, Instant.EPOCH))
                .doesNotThrowAnyException();
    }

    @Test
    void clockPastEveryExpiryJudgesByTheGroupsTime() throws CertificateException {
        Instant expired = certificate.getNotAfter().toInstant().plusSeconds(1);
        var clock = new ExpiryClock(InstantSource.fixed(expired), certificate);
        var trustManager = new FederationTrustManager(clock);
        trustManager.setFederation(federation);
        X509Certificate[] chain = {certificate};

        assertThatThrownBy(() -> trustManager.checkClientTrusted(chain, "EC")).isInstanceOf(CertificateException.class);
        assertThat(clock.isOwnCertificateExpired()).isTrue();

        clock.setGroupClock(() -> OptionalLong.of(expired.minusSeconds(60).toEpochMilli()));
        trustManager.checkClientTrusted(chain, "EC");
        assertThat(clock.isOwnCertificateExpired()).isFalse();

        clock.setGroupClock(() -> OptionalLong.of(expired.toEpochMilli()));
        assertThatThrownBy(() -> trustManager.checkClientTrusted(chain, "EC")).isInstanceOf(CertificateException.class);
        assertThat(clock.isOwnCertificateExpired()).isTrue();
    }

    @Test
    void refusesAnExpiredCertificateAndNamesTheLocalTime() {
        Instant now = certificate.getNotAfter().toInstant().plusSeconds(1);
        assertThatThrownBy(() -> FederationTrustManager.verifyIssuer(federation, certificate, now))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("clock reads " + now);
    }
}
