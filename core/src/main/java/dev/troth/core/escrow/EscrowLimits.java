package dev.troth.core.escrow;

/**
 * The bounds on one organization's escrow state, and on the work that one block does for it. They are part of the
 * rules, so only tests use other values than {@link #DEFAULT}. journal/escrow-limits.md has the measurements.
 *
 * @param maxResourceBytes for the resources and their terms, as {@link EscrowMemory} charges them
 * @param maxPledgeBytes for the pledges of unfinished rounds, and the windows that are held, claimed or committed
 * @param maxWindowCount of the windows in which one resource has a firm pledge, a shared pledge or a commitment
 * @param maxSharedWindowCount of the windows in which one resource has a shared pledge
 * @param maxBlockWork see {@link WorkBudget}
 */
public record EscrowLimits(
        long maxResourceBytes, long maxPledgeBytes, int maxWindowCount, int maxSharedWindowCount, long maxBlockWork) {
    public static final EscrowLimits DEFAULT = new EscrowLimits(512L << 20, 1L << 30, 20_000, 5_000, 20_000);
}
