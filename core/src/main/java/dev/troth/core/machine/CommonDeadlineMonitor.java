package dev.troth.core.machine;

import dev.troth.core.escrow.ParticipationHost;

/**
 * Finds the common deadline, of any homes, that is imminent or whose outcomes are still arriving. The result only schedules
 * background work, so it is sampled and not stored.
 */
final class CommonDeadlineMonitor {
    private static final long SAMPLE_INTERVAL_MILLIS = 200;
    private static final long HORIZON_MILLIS = 5_000;

    /** Other organizations are still applying the outcomes when this one has finished. */
    private static final long MIN_AGE_MILLIS = 500;

    /** Rounds that are undecided for longer wait for a slow peer, and not for a processor. */
    private static final long MAX_AGE_MILLIS = 6_000;

    private long deadlineMillis;
    private long nextSampleMillis;

    /** Returns 0 if there is no such deadline. */
    long findDeadlineMillis(ParticipationHost participations, long nowMillis) {
        boolean hasJustPassed = deadlineMillis <= nowMillis && nowMillis < deadlineMillis + MIN_AGE_MILLIS;
        if (nowMillis >= nextSampleMillis && !hasJustPassed) {
            nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
            deadlineMillis = participations
                    .findCommonDeadline(nowMillis - MAX_AGE_MILLIS, nowMillis + HORIZON_MILLIS)
                    .orElse(0);
        }
        return deadlineMillis;
    }
}
