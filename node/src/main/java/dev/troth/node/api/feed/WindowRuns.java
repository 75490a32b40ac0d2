package dev.troth.node.api.feed;

import dev.troth.proto.StoredWindowRuns;
import java.util.Arrays;

/**
 * Ascending runs of the effect feed's positions, each with the latest window end of its entries. A run may cover more
 * positions than were added, so a reader must still test each entry. Not thread-safe.
 */
final class WindowRuns {
    /** The positions in [{@code start}, {@code end}). */
    record Run(long start, long end) {}

    private static final int INITIAL_CAPACITY = 64;

    private final int maxRunCount;
    private long[] starts = new long[INITIAL_CAPACITY];
    private long[] ends = new long[INITIAL_CAPACITY];
    private long[] windowEndsMillis = new long[INITIAL_CAPACITY];
    private int runCount;
    /** Every position before this one was added. */
    private long coveredCount;
    /** The runs omit entries whose window ends at or before this time. */
    private long prunedUntilMillis;

    WindowRuns(int maxRunCount) {
        this.maxRunCount = maxRunCount;
    }

    WindowRuns(int maxRunCount, StoredWindowRuns stored) {
        this(maxRunCount);
        for (int index = 0; index < stored.getStartsCount(); index++) {
            long start = stored.getStarts(index);
            appendRun(start, start + stored.getLengths(index), stored.getWindowEndsMillis(index));
        }
        coveredCount = stored.getCoveredCount();
        prunedUntilMillis = stored.getPrunedUntilMillis();
    }

    long getCoveredCount() {
        return coveredCount;
    }

    int getRunCount() {
        return runCount;
    }

    /** Adds the entry at {@link #getCoveredCount}. */
    void addEntry(long windowEndMillis) {
        long position = coveredCount++;
        int last = runCount - 1;
        if (last >= 0 && ends[last] == position && windowEndsMillis[last] == windowEndMillis) {
            ends[last]++;
        } else if (windowEndMillis > prunedUntilMillis) {
            appendRun(position, position + 1, windowEndMillis);
        }
    }

    /** Returns the first run from {@code position} on that may have a window that ends after {@code afterMillis}. */
    Run findRun(long position, long afterMillis) {
        if (afterMillis < prunedUntilMillis) {
            return new Run(position, Long.MAX_VALUE);
        }
        int found = Arrays.binarySearch(ends, 0, runCount, position + 1);
        for (int index = found < 0 ? -found - 1 : found; index < runCount; index++) {
            if (windowEndsMillis[index] > afterMillis) {
                return new Run(Math.max(position, starts[index]), ends[index]);
            }
        }
        return new Run(Math.max(position, coveredCount), Long.MAX_VALUE);
    }

    /** Removes the runs that end at or before {@code untilMillis}. */
    void pruneRuns(long untilMillis) {
        prunedUntilMillis = Math.max(prunedUntilMillis, untilMillis);
        compactRuns(-1);
    }

    long getPrunedUntilMillis() {
        return prunedUntilMillis;
    }

    StoredWindowRuns toProto() {
        var stored =
                StoredWindowRuns.newBuilder().setCoveredCount(coveredCount).setPrunedUntilMillis(prunedUntilMillis);
        for (int index = 0; index < runCount; index++) {
            stored.addStarts(starts[index])
                    .addLengths(ends[index] - starts[index])
                    .addWindowEndsMillis(windowEndsMillis[index]);
        }
        return stored.build();
    }

    private void appendRun(long start, long end, long windowEndMillis) {
        if (runCount == maxRunCount) {
            for (long maxGap = 0; runCount > maxRunCount / 2; maxGap = 2 * maxGap + 1) {
                compactRuns(maxGap);
            }
        }
        if (runCount == starts.length) {
            starts = Arrays.copyOf(starts, 2 * runCount);
            ends = Arrays.copyOf(ends, 2 * runCount);
            windowEndsMillis = Arrays.copyOf(windowEndsMillis, 2 * runCount);
        }
        starts[runCount] = start;
        ends[runCount] = end;
        windowEndsMillis[runCount++] = windowEndMillis;
    }

    /**
     * Drops the pruned runs, and merges pairs that are at most {@code maxGap} positions apart. Merging whole chains would
     * let one late window keep millions of ended entries in a run.
     */
    private void compactRuns(long maxGap) {
        int keptCount = 0;
        boolean canMerge = false;
        for (int index = 0; index < runCount; index++) {
            if (windowEndsMillis[index] <= prunedUntilMillis) {
                continue;
            }
            int last = keptCount - 1;
            if (canMerge && starts[index] - ends[last] <= maxGap) {
                ends[last] = ends[index];
                windowEndsMillis[last] = Math.max(windowEndsMillis[last], windowEndsMillis[index]);
                canMerge = false;
            } else {
                starts[keptCount] = starts[index];
                ends[keptCount] = ends[index];
                windowEndsMillis[keptCount++] = windowEndsMillis[index];
                canMerge = true;
            }
        }
        runCount = keptCount;
    }
}
