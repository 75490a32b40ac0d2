package dev.troth.node.health;

import java.time.Duration;

/** Bounds the cost of wrong suspicions: a load that makes every leader slow would otherwise replace each in turn. */
final class ElectionLimiter {
    private static final long MIN_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    /** The request continues for this long after its own election, because the other followers must see it too. */
    private static final long REQUEST_DURATION_NANOS = Duration.ofMillis(500).toNanos();

    private long lastElectionNanos;
    private long replacedTerm;

    ElectionLimiter(long nowNanos) {
        lastElectionNanos = nowNanos - MIN_INTERVAL_NANOS;
    }

    boolean allowsElection(long nowNanos) {
        return nowNanos - lastElectionNanos >= MIN_INTERVAL_NANOS;
    }

    boolean isReplacing(long term, long nowNanos) {
        return term == replacedTerm && nowNanos - lastElectionNanos < REQUEST_DURATION_NANOS;
    }

    void recordElection(long term, long nowNanos) {
        replacedTerm = term;
        lastElectionNanos = nowNanos;
    }
}
