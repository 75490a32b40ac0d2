package dev.troth.core.escrow;

/**
 * The bounds on one organization's escrow state, and on the work that one block does for it. They are part of the
 * rules, so only tests use other values than {@link #DEFAULT}. journal/escrow-limits.md has the measurements.
 *
 * @param maxResourceBytes for the resources and their terms, as {@link EscrowMemory} charges them
 * @param maxPledgeBytes for the pledges of unfinished rounds, and the windows that are held, claimed or committed
 * @param maxPendingBytes for the pledges that await an answer, beyond which only the homes that have few get more
 * @param maxWindowCount of the windows in which one resource has a firm pledge, a shared pledge or a commitment
 * @param maxSharedWindowCount of the windows in which one resource has a shared pledge
 * @param maxSharedPledgeCount of one resource's live shared pledges
 * @param maxBlockWork see {@link WorkBudget}
 * @param minCommonDeadlineRoundCount of the undecided rounds whose equal deadline is a common deadline
 * @param maxImmediateAppliedCount of the outcomes that one block answers before it postpones Applied
 * @param maxRetiredRowBytes of the pages that {@link RetiredRowBudget} admits; a home reads about as many bytes of chunks
 */
public record EscrowLimits(
        long maxResourceBytes,
        long maxPledgeBytes,
        long maxPendingBytes,
        int maxWindowCount,
        int maxSharedWindowCount,
        int maxSharedPledgeCount,
        long maxBlockWork,
        int minCommonDeadlineRoundCount,
        int maxImmediateAppliedCount,
        long maxRetiredRowBytes) {
    private static final int HOLDS_PER_APPLIED = 4;

    public static final EscrowLimits DEFAULT =
            new EscrowLimits(512L << 20, 1L << 30, 128L << 20, 20_000, 5_000, 100_000, 20_000, 256, 32, 64L << 20);

    /** Returns the number of pledges whose holds the outcomes of a block without input end at once. */
    int getMaxImmediateHoldCount() {
        return HOLDS_PER_APPLIED * maxImmediateAppliedCount;
    }

    public EscrowLimits withBurstThresholds(int commonDeadlineRoundCount, int immediateAppliedCount) {
        return new EscrowLimits(
                maxResourceBytes,
                maxPledgeBytes,
                maxPendingBytes,
                maxWindowCount,
                maxSharedWindowCount,
                maxSharedPledgeCount,
                maxBlockWork,
                commonDeadlineRoundCount,
                immediateAppliedCount,
                maxRetiredRowBytes);
    }
}
