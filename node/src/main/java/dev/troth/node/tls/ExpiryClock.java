package dev.troth.node.tls;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * The time by which a replica judges the expiry of TLS certificates: the earlier of its own clock and its group's. Thread-safe.
 */
public final class ExpiryClock implements InstantSource {
    private final InstantSource localClock;
    private volatile X509Certificate ownCertificate;
    private volatile Supplier<OptionalLong> groupClock = OptionalLong::empty;
    private volatile InstantSource blockClock = InstantSource.fixed(Instant.EPOCH);

    public ExpiryClock(InstantSource localClock, X509Certificate ownCertificate) {
        this.localClock = localClock;
        this.ownCertificate = ownCertificate;
    }

    public void setOwnCertificate(X509Certificate certificate) {
        ownCertificate = certificate;
    }

    /** {@code clock} returns milliseconds since the Unix epoch, or nothing while the group's time is unknown. */
    public void setGroupClock(Supplier<OptionalLong> clock) {
        groupClock = clock;
    }

    /** {@code clock} returns the time of the last certified block, or the Unix epoch before the first. */
    public void setBlockClock(InstantSource clock) {
        blockClock = clock;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(
                Math.min(localClock.millis(), groupClock.get().orElse(Long.MAX_VALUE)));
    }

    /** Returns whether every known clock is past the expiry of this replica's certificate. */
    public boolean isOwnCertificateExpired() {
        return instant().isAfter(ownCertificate.getNotAfter().toInstant());
    }

    /** Returns whether only the local clock is known, and is past that expiry. */
    public boolean isProvisional() {
        return !hasGroupTime() && isOwnCertificateExpired();
    }

    boolean isExpiredLocally(X509Certificate certificate) {
        return localClock.instant().isAfter(certificate.getNotAfter().toInstant());
    }

    Instant getBlockTime() {
        return blockClock.instant();
    }

    boolean hasGroupTime() {
        return groupClock.get().isPresent();
    }
}
