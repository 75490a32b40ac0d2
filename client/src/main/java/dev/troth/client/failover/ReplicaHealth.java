package dev.troth.client.failover;

/** What the probes and calls of one client have shown about one replica. */
final class ReplicaHealth {
    final int index;

    boolean probeInFlight;
    /** Whether the last probe is in flight or has failed. */
    boolean unanswered;

    long probeSentAtNanos;
    /** When the first probe since the last answer was sent. */
    long unansweredSinceNanos;

    /** Of the last answered probe. */
    long latencyNanos;
    /** Falls to a lower sample at once and rises slowly, so that one stall does not delay the detection of the next. */
    long baselineNanos;

    long leftAtNanos;
    long hedgedAtNanos;
    long callFailedAtNanos;

    /** {@code distantPastNanos} stands for "never". */
    ReplicaHealth(int index, long distantPastNanos) {
        this.index = index;
        probeSentAtNanos = distantPastNanos;
        leftAtNanos = distantPastNanos;
        hedgedAtNanos = distantPastNanos;
        callFailedAtNanos = distantPastNanos;
    }
}
