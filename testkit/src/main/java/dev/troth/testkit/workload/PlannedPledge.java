package dev.troth.testkit.workload;

import org.jspecify.annotations.Nullable;

/**
 * A pledge and its intended send time.
 *
 * @param neighborIndex a resource; the pledge holds only if that one does and the round's total reaches its target
 * @param bid null in a round without a cap
 */
public record PlannedPledge(
        long sendNanos,
        int roundIndex,
        int resourceIndex,
        int kw,
        boolean shared,
        int neighborIndex,
        @Nullable Bid bid) {
    /** The {@code neighborIndex} of an unconditional pledge. */
    public static final int NO_NEIGHBOR = -1;

    /** The terms of a pledge in a capped round. It consents to standby. A {@code minKw} of 0 makes it indivisible. */
    public record Bid(int pricePerMwh, int minKw) {}

    public PlannedPledge(long sendNanos, int roundIndex, int resourceIndex, int kw, boolean shared, int neighborIndex) {
        this(sendNanos, roundIndex, resourceIndex, kw, shared, neighborIndex, null);
    }

    PlannedPledge withBid(Bid newBid) {
        return new PlannedPledge(sendNanos, roundIndex, resourceIndex, kw, shared, neighborIndex, newBid);
    }
}
