package dev.troth.core.machine;

import dev.troth.core.escrow.UndecidedCounts;

/**
 * Finds the common deadline, of any homes, that is imminent or whose outcomes are still arriving. The result only schedules
 * background work, so it is sampled and not stored.
 */
final class CommonDeadlineMonitor {
    private static final long SAMPLE_INTERVAL_MILLIS = 200;
    private static final long HORIZON_MILLIS = 5_000;

    /** Other organizations are still applying the outcomes when this one has finished. */
    private static final long MIN_AGE_MILLIS = 500;

    private long deadlineMillis;
    private long nextSampleMillis;

    /** Returns 0 if there is no such deadline. */
    long findDeadlineMillis(UndecidedCounts counts, long nowMillis) {
        boolean hasJustPassed = deadlineMillis <= nowMillis && nowMillis < deadlineMillis + MIN_AGE_MILLIS;
        if (nowMillis >= nextSampleMillis && !hasJustPassed) {
            nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
            deadlineMillis = counts.findCommonDeadline(
                            nowMillis - UndecidedCounts.MAX_CLOSING_MILLIS, nowMillis + HORIZON_MILLIS)
                    .orElse(0);
        }
        return deadlineMillis;
    }
}
