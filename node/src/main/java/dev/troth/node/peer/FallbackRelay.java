package dev.troth.node.peer;

import org.jspecify.annotations.Nullable;

/**
 * The relay that a stream keeps after it has returned to a better route. A path can pass heartbeats and drop larger packets,
 * so the relay delivers the same slices until that route has carried a fragment as large as the relay did.
 */
final class FallbackRelay {
    /** With its headers, this fits in one packet on any path. */
    private static final int MAX_SMALL_FRAGMENT_BYTES = 1_000;

    /** Above the size of a jumbo frame, and the least at which a sender splits a slice. */
    private static final int MAX_REQUIRED_BYTES = 16 << 10;

    private static final long HOLD_MILLIS = 3_600_000;
    private static final long MAX_SILENT_MILLIS = 3_000;

    private @Nullable Subscription relay;
    /** The size of the fragment that a route without a relay has yet to deliver, or 0. */
    private int requiredBytes;

    private long remainingMillis;

    boolean usesSubscription(Subscription subscription) {
        return subscription.equals(relay);
    }

    void onFragmentReceived(Subscription subscription, boolean isActive, int byteCount) {
        if (!subscription.relayed && byteCount >= requiredBytes) {
            requiredBytes = 0;
        } else if (subscription.relayed && isActive && byteCount > MAX_SMALL_FRAGMENT_BYTES) {
            requiredBytes = Math.clamp(byteCount, requiredBytes, MAX_REQUIRED_BYTES);
        }
    }

    void onRouteChanged(@Nullable Subscription previous, Subscription next) {
        if (next.relayed) {
            relay = null;
        } else if (previous != null && previous.relayed && requiredBytes > 0) {
            relay = previous;
            remainingMillis = HOLD_MILLIS;
        }
    }

    /** Call it on every tick. Returns the relay's subscription when it is to be cancelled, and otherwise null. */
    @Nullable
    Subscription pollExpiry(long elapsedMillis) {
        remainingMillis -= elapsedMillis;
        Subscription retained = relay;
        if (retained == null
                || (requiredBytes > 0 && remainingMillis > 0 && retained.silentMillis <= MAX_SILENT_MILLIS)) {
            return null;
        }
        relay = null;
        return retained;
    }
}
