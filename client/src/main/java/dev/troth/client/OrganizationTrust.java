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

/**
 * A client's own organization and the CAs that may certify its replicas, derived from the client's settings alone.
 *
 * @param organizationId null unless the CA certificates or the URLs identify one organization of the federation file
 */
record OrganizationTrust(@Nullable String organizationId, List<X509Certificate> authorities) {
    static OrganizationTrust resolveTrust(Federation federation, byte[] caPem, List<String> urls) {
        List<X509Certificate> configured = parseCertificates(caPem);
        if (configured.isEmpty()) {
            throw new IllegalArgumentException("the CA certificate does not contain valid certificates in PEM format");
        }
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
            return new OrganizationTrust(null, configured);
        }
        Organization own = candidates.getFirst();
        List<X509Certificate> foreign = new ArrayList<>();
        trusted.forEach(organization -> foreign.addAll(listAuthorities(organization)));
        foreign.removeAll(listAuthorities(own));
        return new OrganizationTrust(
                own.getId(),
                configured.stream()
                        .filter(authority -> !foreign.contains(authority))
                        .toList());
    }

    private static List<X509Certificate> listAuthorities(Organization organization) {
        return parseCertificates(organization.getCaCertificateBytes().toByteArray());
    }

    /** Returns an empty list if {@code pem} is malformed. */
    private static List<X509Certificate> parseCertificates(byte[] pem) {
        try {
            return CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem)).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (CertificateException _) {
            return List.of();
        }
    }
}
