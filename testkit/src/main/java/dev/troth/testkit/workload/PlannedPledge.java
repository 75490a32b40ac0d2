package dev.troth.testkit.workload;

/**
 * A pledge and its intended send time.
 *
 * @param neighborIndex a resource; the pledge holds only if that one does and the round's total reaches its target
 */
public record PlannedPledge(
        long sendNanos, int roundIndex, int resourceIndex, int kw, boolean shared, int neighborIndex) {
    /** The {@code neighborIndex} of an unconditional pledge. */
    public static final int NO_NEIGHBOR = -1;
}
