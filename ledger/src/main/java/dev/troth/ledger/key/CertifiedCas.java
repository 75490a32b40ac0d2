package dev.troth.ledger.key;

import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** How replicas and clients combine the CAs that they trust for an organization with those that it has certified. */
public final class CertifiedCas {
    private CertifiedCas() {}

    /**
     * Returns the CAs to trust from now on. The result has no CA that is older than the latest trusted one unless that
     * is trusted already, so a replayed record cannot restore a dropped CA. A trusted CA that is later than the whole
     * record stays, so neither can it remove that CA's successor.
     */
    public static List<X509Certificate> mergeAuthorities(
            List<X509Certificate> trusted, List<X509Certificate> certified) {
        Instant latestTrusted = findLatestStart(trusted);
        Instant latestCertified = findLatestStart(certified);
        return Stream.concat(
                        trusted.stream().filter(authority -> getStart(authority).isAfter(latestCertified)),
                        certified.stream()
                                .filter(authority -> trusted.contains(authority)
                                        || !getStart(authority).isBefore(latestTrusted)))
                .toList();
    }

    /** Returns the organizations of {@code admitted}, each with its CAs from {@code source} if that lists it. */
    public static Federation replaceCas(Federation admitted, Federation source) {
        Federation.Builder trusted = admitted.toBuilder();
        for (Organization.Builder organization : trusted.getOrganizationsBuilderList()) {
            source.getOrganizationsList().stream()
                    .filter(configured -> configured.getId().equals(organization.getId()))
                    .findFirst()
                    .ifPresent(configured -> organization.setCaCertificate(configured.getCaCertificate()));
        }
        return trusted.build();
    }

    private static Instant findLatestStart(List<X509Certificate> authorities) {
        return authorities.stream()
                .map(CertifiedCas::getStart)
                .max(Comparator.naturalOrder())
                .orElse(Instant.MIN);
    }

    private static Instant getStart(X509Certificate authority) {
        return authority.getNotBefore().toInstant();
    }
}
