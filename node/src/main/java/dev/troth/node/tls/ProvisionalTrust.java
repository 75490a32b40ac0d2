package dev.troth.node.tls;

import dev.troth.ledger.key.ReplicaName;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Lets a replica that does not know its group's time reach members whose certificates are expired by its own clock, which
 * may be wrong. It doubts that clock only if a majority of the members, each at its own address, has proven the key of such
 * a certificate. One leaked key that has expired therefore gains nothing. Thread-safe.
 */
public final class ProvisionalTrust {
    private final ExpiryClock clock;
    private final X509Certificate ownCertificate;
    /** The seemingly expired certificates that this replica's outbound connections have met, by replica ID. */
    private final Map<String, X509Certificate> serverCertificates = new ConcurrentHashMap<>();

    private volatile Predicate<Set<String>> isMajority = _ -> false;

    public ProvisionalTrust(ExpiryClock clock, X509Certificate ownCertificate) {
        this.clock = clock;
        this.ownCertificate = ownCertificate;
    }

    /** {@code predicate} returns whether a set of replica IDs contains a majority of the members. */
    public void setMajorityPredicate(Predicate<Set<String>> predicate) {
        isMajority = predicate;
    }

    /** Returns the time at which a handshake validates {@code certificate}. {@link #checkExpiry} must follow the handshake. */
    public Instant selectValidationTime(X509Certificate certificate) throws CertificateException {
        boolean isDeferred = !clock.hasGroupTime()
                && isExpired(certificate)
                && ReplicaName.readOrganizationId(certificate).equals(ReplicaName.readOrganizationId(ownCertificate));
        return isDeferred ? ownCertificate.getNotBefore().toInstant() : clock.instant();
    }

    public boolean isExpired(X509Certificate certificate) {
        return clock.instant().isAfter(certificate.getNotAfter().toInstant());
    }

    public boolean isExpiredLocally(X509Certificate certificate) {
        return clock.isExpiredLocally(certificate);
    }

    /** Call it when the server at the address of {@code name} has authenticated as that replica. */
    public void recordServer(ReplicaName name, X509Certificate certificate) {
        if (!clock.hasGroupTime() && isExpired(certificate) && !isExpiryCertified(certificate)) {
            serverCertificates.put(name.replicaId(), certificate);
        }
    }

    /** Throws unless {@code certificate} is unexpired, or is trusted until the group's time is known. */
    public void checkExpiry(X509Certificate certificate) throws CertificateException {
        checkCertifiedExpiry(certificate);
        boolean isTrusted = !clock.hasGroupTime()
                && serverCertificates.containsValue(certificate)
                && isMajority.test(serverCertificates.keySet());
        if (!isTrusted && isExpired(certificate)) {
            throw new CertificateExpiredException("the certificate of " + ReplicaName.fromCertificate(certificate)
                    + " expired at " + certificate.getNotAfter().toInstant() + " (this machine's clock reads "
                    + clock.instant() + ")");
        }
    }

    /**
     * Throws if both the local clock and the last certified block are past the expiry of {@code certificate}. The group's time
     * cannot overrule them, because the holders of expired keys could have supplied it.
     */
    public void checkCertifiedExpiry(X509Certificate certificate) throws CertificateException {
        if (isExpiryCertified(certificate)) {
            throw new CertificateExpiredException("the certificate of " + ReplicaName.fromCertificate(certificate)
                    + " expired at " + certificate.getNotAfter().toInstant() + " (the last certified block's time is "
                    + clock.getBlockTime() + ")");
        }
    }

    private boolean isExpiryCertified(X509Certificate certificate) {
        return isExpiredLocally(certificate)
                && clock.getBlockTime().isAfter(certificate.getNotAfter().toInstant());
    }
}
