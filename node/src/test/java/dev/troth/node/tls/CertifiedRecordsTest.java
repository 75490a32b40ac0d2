package dev.troth.node.tls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Federation;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.Organization;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which CAs a replica trusts, given its federation file and an organization's certified record. */
final class CertifiedRecordsTest {
    private static final CertificateAuthority FORMER = CertificateAuthority.create("north");
    private static final CertificateAuthority LATEST = createLaterAuthority();

    @Test
    void recordAddsAndDropsCas() {
        assertThat(listTrusted(List.of(FORMER), List.of(LATEST, FORMER))).containsExactly(FORMER, LATEST);
        assertThat(listTrusted(List.of(FORMER), List.of(LATEST))).containsExactly(LATEST);
        assertThat(listTrusted(List.of(LATEST, FORMER), List.of(LATEST))).containsExactly(LATEST);
    }

    @Test
    void oldRecordNeitherRestoresADroppedCaNorRemovesItsSuccessor() {
        assertThat(listTrusted(List.of(LATEST), List.of(LATEST, FORMER))).containsExactly(LATEST);
        assertThat(listTrusted(List.of(LATEST), List.of(FORMER))).containsExactly(LATEST);
    }

    @Test
    void malformedRecordChangesNothing() {
        Federation file = createFile(List.of(FORMER));

        assertThat(FederationTrustManager.applyRecords(
                        file,
                        Map.of(
                                "north",
                                MemberRecord.newBuilder()
                                        .setCaCertificate("no PEM")
                                        .build())))
                .isEqualTo(file);
    }

    /** A certificate's times have whole seconds. */
    private static CertificateAuthority createLaterAuthority() {
        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        CertificateAuthority authority = CertificateAuthority.create("north");
        return getStart(authority).isAfter(getStart(FORMER)) ? authority : createLaterAuthority();
    }

    private static Instant getStart(CertificateAuthority authority) {
        return Pem.parseCertificate(authority.getCertificatePem())
                .getNotBefore()
                .toInstant();
    }

    private static List<CertificateAuthority> listTrusted(
            List<CertificateAuthority> listed, List<CertificateAuthority> certified) {
        Federation trusted = FederationTrustManager.applyRecords(
                createFile(listed),
                Map.of(
                        "north",
                        MemberRecord.newBuilder()
                                .setCaCertificate(joinCertificates(certified))
                                .build()));
        return Stream.of(FORMER, LATEST)
                .filter(authority -> FederationTrustManager.hasIssuer(
                        trusted,
                        authority.issue("replica-1", List.of("127.0.0.1")).parseCertificate()))
                .toList();
    }

    private static Federation createFile(List<CertificateAuthority> authorities) {
        return Federation.newBuilder()
                .addOrganizations(
                        Organization.newBuilder().setId("north").setCaCertificate(joinCertificates(authorities)))
                .build();
    }

    private static String joinCertificates(List<CertificateAuthority> authorities) {
        return authorities.stream().map(CertificateAuthority::getCertificatePem).collect(Collectors.joining());
    }
}
