package dev.troth.node.tls;

import dev.troth.ledger.key.CertifiedCas;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.proto.Federation;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.Organization;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a certificate only if the CA of the organization that it names issued it. A trust store that held every CA
 * would let any organization impersonate any other.
 */
public final class FederationTrustManager implements X509TrustManager {
    private volatile Federation federation = Federation.getDefaultInstance();
    private volatile Federation overrides = Federation.getDefaultInstance();

    private final ValidationClock clock;

    /** Selects the time by which a certificate must not have expired. */
    @FunctionalInterface
    public interface ValidationClock {
        Instant selectTime(X509Certificate certificate) throws CertificateException;
    }

    public FederationTrustManager(InstantSource clock) {
        this(_ -> clock.instant());
    }

    public FederationTrustManager(ValidationClock clock) {
        this.clock = clock;
    }

    /** Returns why no certificate could be verified with the CAs of {@code organization}, or null. */
    public static @Nullable String findCaDefect(Organization organization) {
        try {
            // In a concatenation, the JDK ignores a truncated last certificate.
            List.of(organization.getCaCertificate().split("(?=-----BEGIN CERTIFICATE-----)"))
                    .forEach(Pem::parseCertificate);
            return null;
        } catch (IllegalArgumentException e) {
            return "ca_certificate of " + organization.getId() + " is " + e.getMessage();
        }
    }

    /** Returns {@code file} with the CAs that its organizations, and any others, have certified. A malformed CA is ignored. */
    public static Federation applyRecords(Federation file, Map<String, MemberRecord> recordsById) {
        Map<String, Organization> organizations = new LinkedHashMap<>();
        file.getOrganizationsList().forEach(listed -> organizations.put(listed.getId(), listed));
        recordsById.forEach((id, record) -> {
            Organization certified = Organization.newBuilder()
                    .setId(id)
                    .setCaCertificate(record.getCaCertificate())
                    .build();
            if (findCaDefect(certified) == null) {
                organizations.merge(id, certified, FederationTrustManager::mergeAuthorities);
            }
        });
        return file.toBuilder()
                .clearOrganizations()
                .addAllOrganizations(organizations.values())
                .build();
    }

    private static Organization mergeAuthorities(Organization listed, Organization certified) {
        List<X509Certificate> merged = CertifiedCas.mergeAuthorities(
                findCaDefect(listed) == null ? Pem.parseCertificates(listed.getCaCertificate()) : List.of(),
                Pem.parseCertificates(certified.getCaCertificate()));
        return listed.toBuilder()
                .setCaCertificate(merged.stream().map(Pem::encodeCertificate).collect(Collectors.joining()))
                .build();
    }

    public synchronized void setFederation(Federation federation) {
        this.federation = applyOverrides(federation);
    }

    /** The CAs of the organizations in {@code latest} replace those of {@link #setFederation}. It admits no organization. */
    public synchronized void setOverrides(Federation latest) {
        overrides = latest;
        federation = applyOverrides(federation);
    }

    public Federation applyOverrides(Federation admitted) {
        return CertifiedCas.replaceCas(admitted, overrides);
    }

    /** Returns whether a current CA has issued {@code certificate}, whatever its expiry. */
    public boolean hasIssuer(X509Certificate certificate) {
        return hasIssuer(federation, certificate);
    }

    public static boolean hasIssuer(Federation federation, X509Certificate certificate) {
        try {
            verifyIssuer(federation, certificate, certificate.getNotBefore().toInstant());
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifyIssuer(federation, chain[0], clock.selectTime(chain[0]));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifyIssuer(federation, chain[0], clock.selectTime(chain[0]));
    }

    /** Names no issuer, so that a peer always presents its one certificate. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    /**
     * Requires that the CA of the organization that {@code certificate} names issued it, and that it has not expired by {@code now}.
     * Its start of validity is not enforced: a replica whose clock is far behind must still reach its group.
     */
    public static void verifyIssuer(Federation federation, X509Certificate certificate, Instant now)
            throws CertificateException {
        ReplicaName name = ReplicaName.fromCertificate(certificate);
        Organization organization = federation.getOrganizationsList().stream()
                .filter(candidate -> candidate.getId().equals(name.organizationId()))
                .findFirst()
                .orElseThrow(() -> new CertificateException(
                        "organizationId=" + name.organizationId() + " is not in the federation"));
        try {
            // An organization has two CAs while it replaces one.
            var parameters = new PKIXParameters(Pem.parseCertificates(organization.getCaCertificate()).stream()
                    .map(authority -> new TrustAnchor(authority, null))
                    .collect(Collectors.toSet()));
            parameters.setRevocationEnabled(false);
            parameters.setDate(Collections.max(List.of(Date.from(now), certificate.getNotBefore())));
            var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate));
            CertPathValidator.getInstance("PKIX").validate(path, parameters);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new CertificateException(
                    "the certificate of " + name + " is not valid under its organization's CA: " + e.getMessage()
                            + " (this machine's clock reads " + now + ")",
                    e);
        }
    }
}
