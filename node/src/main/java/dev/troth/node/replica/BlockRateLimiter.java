package dev.troth.node.replica;

import dev.troth.proto.Slice;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the sustained rate of a leader's blocks in a wide federation. Its many peers' probes and answers have few bytes, so
 * {@link BlockPacer} would start a block for each. Due timers, outcomes and full blocks do not wait. The measurements are in
 * journal/sixty-organizations-version-4.md.
 */
final class BlockRateLimiter {
    /** Few peers batch their own messages, so waiting for more of them would only add latency. */
    static final int MIN_SENDER_COUNT = 16;

    static final Duration INTERVAL = Duration.ofMillis(20);
    static final int MAX_BURST_COUNT = 8;

    private final Set<String> senderIds = new HashSet<>();

    /** When the proposed blocks would have ended, at one for each {@link #INTERVAL}. */
    private long debtEndNanos;

    private boolean hasBacklog;

    BlockRateLimiter(long nowNanos) {
        debtEndNanos = nowNanos;
    }

    /** Returns at most {@link #INTERVAL}. */
    long getDelayNanos(long nowNanos) {
        return hasBacklog || senderIds.size() < MIN_SENDER_COUNT
                ? 0
                : Math.max(0, debtEndNanos - nowNanos - (MAX_BURST_COUNT - 1) * INTERVAL.toNanos());
    }

    /** @param full whether inputs were left over */
    void onProposed(long nowNanos, List<Slice> slices, boolean full) {
        slices.forEach(slice -> senderIds.add(slice.getSender()));
        hasBacklog = full;
        long debtNanos = Math.max(0, debtEndNanos - nowNanos) + INTERVAL.toNanos();
        debtEndNanos = nowNanos + Math.min(debtNanos, MAX_BURST_COUNT * INTERVAL.toNanos());
    }
}
