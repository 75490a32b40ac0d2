package dev.troth.client;

import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's own organization and the CAs that may certify its replicas, derived from the client's settings alone. */
record OrganizationTrust(Organization organization, List<X509Certificate> authorities) {
    /**
     * @param organizationId null to identify the organization by {@code caPem} or, failing that, by {@code urls}
     * @param caPem null for the organization's CAs in {@code federation}
     */
    static OrganizationTrust resolveTrust(
            Federation federation, @Nullable String organizationId, byte @Nullable [] caPem, List<String> urls) {
        List<X509Certificate> configured = caPem == null ? List.of() : requireCertificates(caPem);
        Organization own = organizationId == null
                ? inferOrganization(federation, configured, urls)
                : federation.getOrganizationsList().stream()
                        .filter(organization -> organization.getId().equals(organizationId))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(
                                "the federation file does not list organizationId=" + organizationId));
        if (caPem == null) {
            return new OrganizationTrust(
                    own, requireCertificates(own.getCaCertificateBytes().toByteArray()));
        }
        List<X509Certificate> foreign = new ArrayList<>();
        federation.getOrganizationsList().forEach(organization -> foreign.addAll(listAuthorities(organization)));
        foreign.removeAll(listAuthorities(own));
        List<X509Certificate> authorities = configured.stream()
                .filter(authority -> !foreign.contains(authority))
                .toList();
        if (authorities.isEmpty()) {
            throw new IllegalArgumentException(
                    "the CA certificate belongs to another organization than " + own.getId());
        }
        return new OrganizationTrust(own, authorities);
    }

    private static Organization inferOrganization(
            Federation federation, List<X509Certificate> configured, List<String> urls) {
        List<Organization> trusted = federation.getOrganizationsList().stream()
                .filter(organization -> !Collections.disjoint(listAuthorities(organization), configured))
                .toList();
        List<Organization> candidates = trusted.isEmpty() ? federation.getOrganizationsList() : trusted;
        if (trusted.size() != 1) {
            candidates = candidates.stream()
                    .filter(organization -> organization.getKeySet().getMembersList().stream()
                            .anyMatch(member -> urls.contains(member.getUrl())))
                    .toList();
        }
        if (candidates.size() != 1) {
            throw new IllegalStateException("call setOrganization: neither the CA certificate nor urls=" + urls
                    + " identify one organization of the federation file");
        }
        return candidates.getFirst();
    }

    private static List<X509Certificate> requireCertificates(byte[] pem) {
        List<X509Certificate> certificates = parseCertificates(pem);
        if (certificates.isEmpty()) {
            throw new IllegalArgumentException("the CA certificate does not contain valid certificates in PEM format");
        }
        return certificates;
    }

    static List<X509Certificate> listAuthorities(Organization organization) {
        return parseCertificates(organization.getCaCertificateBytes().toByteArray());
    }

    /** Returns an empty list if {@code pem} is malformed. */
    static List<X509Certificate> parseCertificates(byte[] pem) {
        try {
            return CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem)).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (CertificateException ignored) {
            return List.of();
        }
    }
}
