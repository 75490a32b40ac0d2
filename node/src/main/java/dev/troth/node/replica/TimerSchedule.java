package dev.troth.node.replica;

/**
 * The first timers that are pending after one block. With more than the very first, the leader proposes a deadline's block on
 * time while the block of an earlier timer is still in flight.
 */
final class TimerSchedule {
    /** More than fall due within one block's latency, unless rounds share a deadline. */
    static final int ROUND_TIMER_COUNT = 6;

    private final long nextMillis;
    private final long[] roundTimerMillis;

    /**
     * @param nextMillis the first timer of any kind, or {@link Long#MAX_VALUE}
     * @param roundTimerMillis the first timers of rounds, in ascending order
     */
    TimerSchedule(long nextMillis, long... roundTimerMillis) {
        this.nextMillis = nextMillis;
        this.roundTimerMillis = roundTimerMillis;
    }

    long getNextMillis() {
        return nextMillis;
    }

    /** Returns the first known timer that a block at {@code timeMillis} does not fire, or {@link Long#MAX_VALUE}. */
    long findFirstAfter(long timeMillis) {
        if (nextMillis > timeMillis) {
            return nextMillis;
        }
        for (long dueMillis : roundTimerMillis) {
            if (dueMillis > timeMillis) {
                return dueMillis;
            }
        }
        return Long.MAX_VALUE;
    }
}
