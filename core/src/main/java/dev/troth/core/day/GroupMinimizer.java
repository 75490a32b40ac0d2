package dev.troth.core.day;

import java.util.Arrays;

/**
 * Weighted interval scheduling with a limit on the count: finds the members of a group, without overlap, whose values have
 * the least sum. It takes members x {@code max_count} steps, and reuses its buffers. Not thread-safe.
 */
final class GroupMinimizer {
    /** A set of members, as a list from the one that ends last. */
    @SuppressWarnings("NullAway") // Only EMPTY has no rest, and every traversal stops there.
    private record Chain(Int128 sum, int index, Chain rest) {
        static final Chain EMPTY = new Chain(Int128.ZERO, MarketDay.NONE, null);
    }

    private final MarketDay day;
    private int[] indexes = new int[16];
    private Int128[] values = new Int128[16];
    private int[] predecessorCounts = new int[16];
    private int memberCount;

    // Element i is the best set among the first i members, with at most the previous count and the current count.
    private Chain[] previousBest = new Chain[17];
    private Chain[] currentBest = new Chain[17];

    /** By interval: the number of members that end by its start. It is filled up to {@link #lastEnd}. */
    private final int[] endedCounts;

    private int lastEnd;

    GroupMinimizer(MarketDay day) {
        this.day = day;
        endedCounts = new int[day.getTerms().getIntervalCount() + 1];
    }

    /** Members must ascend by the end of their windows. */
    void addMember(int index, Int128 value) {
        if (memberCount == indexes.length) {
            indexes = Arrays.copyOf(indexes, 2 * memberCount);
            values = Arrays.copyOf(values, indexes.length);
            predecessorCounts = Arrays.copyOf(predecessorCounts, indexes.length);
            previousBest = new Chain[indexes.length + 1];
            currentBest = new Chain[indexes.length + 1];
        }
        int end = day.getEndInterval(index);
        Arrays.fill(endedCounts, lastEnd, end, memberCount);
        lastEnd = end;
        indexes[memberCount] = index;
        values[memberCount] = value;
        predecessorCounts[memberCount++] = endedCounts[day.getStartInterval(index)];
    }

    /** Returns the least sum, sets {@code amountsKw} of the added members outside it to 0, and removes all members. */
    Int128 minimizeSum(int maxCount, long[] amountsKw) {
        // If the limit cannot bind, one pass that extends its own results suffices.
        boolean isLimited = maxCount < Math.min(memberCount, lastEnd);
        Arrays.fill(currentBest, 0, memberCount + 1, Chain.EMPTY);
        for (int count = 0; count < (isLimited ? maxCount : 1); count++) {
            System.arraycopy(currentBest, 0, previousBest, 0, memberCount + 1);
            for (int position = 0; position < memberCount; position++) {
                Chain rest = (isLimited ? previousBest : currentBest)[predecessorCounts[position]];
                Int128 sum = rest.sum().add(values[position]);
                currentBest[position + 1] = sum.isLessThan(currentBest[position].sum())
                        ? new Chain(sum, indexes[position], rest)
                        : currentBest[position];
            }
        }
        Chain best = currentBest[memberCount];
        Chain remaining = best;
        for (int position = memberCount - 1; position >= 0; position--) {
            if (remaining.index() == indexes[position]) {
                remaining = remaining.rest();
            } else {
                amountsKw[indexes[position]] = 0;
            }
        }
        memberCount = 0;
        lastEnd = 0;
        return best.sum();
    }
}
