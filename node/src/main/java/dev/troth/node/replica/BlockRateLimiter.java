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

    /** A pledge passes two such intervals, and must still be timely if it is sent 400 ms before its deadline. */
    static final Duration CROWDED_HOST_INTERVAL = Duration.ofMillis(80);

    private final boolean isHostCrowded;
    private final Set<String> senderIds = new HashSet<>();

    /** When the proposed blocks would have ended, at one for each {@link #INTERVAL}. */
    private long debtEndNanos;

    private long lastProposalNanos;
    private boolean hasBacklog;

    BlockRateLimiter(long nowNanos, boolean isHostCrowded) {
        this.isHostCrowded = isHostCrowded;
        lastProposalNanos = nowNanos;
        debtEndNanos = nowNanos;
    }

    /** Returns at most {@link #INTERVAL}, or {@link #CROWDED_HOST_INTERVAL} for an input that closes no round on such a host. */
    long getDelayNanos(long nowNanos, InputPriority priority) {
        if (hasBacklog || senderIds.size() < MIN_SENDER_COUNT || priority == InputPriority.OUTCOME) {
            return 0;
        }
        long endNanos = isHostCrowded && !priority.exceeds(InputPriority.NORMAL)
                ? lastProposalNanos + CROWDED_HOST_INTERVAL.toNanos()
                : debtEndNanos - (MAX_BURST_COUNT - 1) * INTERVAL.toNanos();
        return Math.max(0, endNanos - nowNanos);
    }

    /** @param full whether inputs were left over */
    void onProposed(long nowNanos, List<Slice> slices, boolean full) {
        slices.forEach(slice -> senderIds.add(slice.getSender()));
        hasBacklog = full;
        lastProposalNanos = nowNanos;
        long debtNanos = Math.max(0, debtEndNanos - nowNanos) + INTERVAL.toNanos();
        debtEndNanos = nowNanos + Math.min(debtNanos, MAX_BURST_COUNT * INTERVAL.toNanos());
    }
}
