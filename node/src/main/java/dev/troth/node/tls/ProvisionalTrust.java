package dev.troth.node.tls;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.ReplicaName;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that does not know its group's time reach members whose certificates are expired by its own clock, which
 * may be wrong. It doubts that clock only if a majority of the members, each at its own address, has presented such
 * a certificate and proven its signing key. Leaked TLS keys that have expired therefore gain nothing. Thread-safe.
 */
public final class ProvisionalTrust {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProvisionalTrust.class);

    private final ExpiryClock clock;
    private volatile X509Certificate ownCertificate;
    /** The seemingly expired certificates whose servers have proven a member's signing key, by replica ID. */
    private final Map<String, X509Certificate> serverCertificates = new ConcurrentHashMap<>();

    private volatile Predicate<Set<String>> isMajority = _ -> false;
    private volatile @Nullable KeyProofs keyProofs;

    public ProvisionalTrust(ExpiryClock clock, X509Certificate ownCertificate) {
        this.clock = clock;
        this.ownCertificate = ownCertificate;
    }

    /** {@code predicate} returns whether a set of replica IDs contains a majority of the members. */
    public void setMajorityPredicate(Predicate<Set<String>> predicate) {
        isMajority = predicate;
    }

    public void setOwnCertificate(X509Certificate certificate) {
        ownCertificate = certificate;
        clock.setOwnCertificate(certificate);
    }

    /** Call it before the first connection. */
    public void setKeyProofs(KeyProofs proofs) {
        keyProofs = proofs;
    }

    /** Returns the time at which a handshake validates {@code certificate}. {@link #checkExpiry} must follow the handshake. */
    public Instant selectValidationTime(X509Certificate certificate) throws CertificateException {
        return isExpiryInDoubt(certificate) ? ownCertificate.getNotBefore().toInstant() : clock.instant();
    }

    public boolean isExpired(X509Certificate certificate) {
        return clock.instant().isAfter(certificate.getNotAfter().toInstant());
    }

    public boolean isExpiredLocally(X509Certificate certificate) {
        return clock.isExpiredLocally(certificate);
    }

    /** Returns whether to ask the server that has authenticated with {@code certificate} at a member's address for a proof. */
    public boolean needsProof(X509Certificate certificate) throws CertificateException {
        return isExpiryInDoubt(certificate)
                && !isExpiryCertified(certificate)
                && !serverCertificates.containsValue(certificate);
    }

    public ByteString createProof(X509Certificate client, ByteString nonce) {
        return Objects.requireNonNull(keyProofs).createProof(KeyProofs.createChallenge(nonce, client, ownCertificate));
    }

    public void recordProof(ReplicaName name, X509Certificate server, ByteString nonce, ByteString proof) {
        try {
            Objects.requireNonNull(keyProofs)
                    .verifyProof(name, KeyProofs.createChallenge(nonce, ownCertificate, server), proof);
            serverCertificates.put(name.replicaId(), server);
        } catch (VerificationException exception) {
            LOGGER.warn("Refused the server with the expired certificate of {}: {}", name, exception.getMessage());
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

    private boolean isExpiryInDoubt(X509Certificate certificate) throws CertificateException {
        return !clock.hasGroupTime()
                && isExpired(certificate)
                && ReplicaName.readOrganizationId(certificate).equals(ReplicaName.readOrganizationId(ownCertificate));
    }

    private boolean isExpiryCertified(X509Certificate certificate) {
        return isExpiredLocally(certificate)
                && clock.getBlockTime().isAfter(certificate.getNotAfter().toInstant());
    }
}
