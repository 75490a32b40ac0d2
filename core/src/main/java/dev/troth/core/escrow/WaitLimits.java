package dev.troth.core.escrow;

import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.Map;

/**
 * For how long a claim may hold capacity before a later waiting claim of the resource could expire. A claim delays the later
 * ones that compete with it, and transitively those that wait behind them, so add the claims in reverse order of priority.
 */
final class WaitLimits {
    private static final int COMPARISONS_PER_VISIT = 64;

    private final Capacity capacity;
    private final long maxEndMillis;
    /** Has only values below {@link #maxEndMillis}, so it is empty unless some waiting claim has a short limit. */
    private final Map<Window, Long> latestEndMillisByWindow = new HashMap<>();

    private long comparisonCount;

    /** No wait of the caller ends after {@code maxEndMillis}. */
    WaitLimits(Capacity capacity, long maxEndMillis) {
        this.capacity = capacity;
        this.maxEndMillis = maxEndMillis;
    }

    void addWaitingRound(RoundPledges round) {
        long endMillis = Math.min(round.getLatestWaitEndMillis(), getLatestEndMillis(round.getWindow()));
        if (endMillis < maxEndMillis) {
            latestEndMillisByWindow.put(round.getWindow(), endMillis);
        }
    }

    /** Returns the limit for a claim on {@code window} that precedes every added round, and at most {@code maxEndMillis}. */
    long getLatestEndMillis(Window window) {
        long endMillis = maxEndMillis;
        Window span = capacity.getConflictSpan(window);
        for (Map.Entry<Window, Long> entry : latestEndMillisByWindow.entrySet()) {
            if (Windows.overlap(span, entry.getKey())) {
                endMillis = Math.min(endMillis, entry.getValue());
            }
        }
        comparisonCount += latestEndMillisByWindow.size();
        return endMillis;
    }

    long getVisitCount() {
        return comparisonCount / COMPARISONS_PER_VISIT;
    }
}
