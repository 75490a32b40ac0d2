package dev.troth.node.peer;

/**
 * A second relay's attempt to deliver a slice before the active one, which is receiving bytes but is overdue. A relay can
 * invent bytes, so only a verified slice decides. Both relays may share one narrow link, so the window starts small.
 */
final class HedgedRelayRequest {
    private static final long INITIAL_WINDOW_BYTES = 16 << 10;

    private final Subscription candidate;
    private long remainingMillis;

    HedgedRelayRequest(Subscription candidate, long durationMillis) {
        this.candidate = candidate;
        this.remainingMillis = durationMillis;
    }

    Subscription getCandidate() {
        return candidate;
    }

    /** Doubles with each round trip, so the end of the trial discards no more bytes than it has received. */
    long getWindowBytes() {
        return Math.max(INITIAL_WINDOW_BYTES, candidate.receivedBytes);
    }

    /** Call it on every tick. Returns whether the trial has ended. */
    boolean pollExpiry(long elapsedMillis) {
        remainingMillis -= elapsedMillis;
        return remainingMillis <= 0;
    }
}
