package dev.troth.node.replication;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits how often a leader is replaced for being slow. If the role itself causes the slowness, each successor is slow too,
 * so the minimum tenure doubles whenever one is replaced soon after it has elapsed.
 */
final class LeaderTenure {
    private static final long SHORTEST_MINIMUM_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long LONGEST_MINIMUM_NANOS = Duration.ofSeconds(64).toNanos();
    private static final long STABLE_MARGIN_NANOS = Duration.ofSeconds(3).toNanos();

    private final LongSupplier nanoClock;
    private long minimumNanos = SHORTEST_MINIMUM_NANOS;
    private long startNanos;
    private int term;

    LeaderTenure(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Reports that {@code leaderTerm} has a leader. */
    void observeLeader(int leaderTerm) {
        if (leaderTerm == term) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        minimumNanos = term != 0 && nowNanos - startNanos < minimumNanos + STABLE_MARGIN_NANOS
                ? Math.min(2 * minimumNanos, LONGEST_MINIMUM_NANOS)
                : SHORTEST_MINIMUM_NANOS;
        term = leaderTerm;
        startNanos = nowNanos;
    }

    boolean hasMinimumElapsed() {
        return nanoClock.getAsLong() - startNanos >= minimumNanos;
    }
}
