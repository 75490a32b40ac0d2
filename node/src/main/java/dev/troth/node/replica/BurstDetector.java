package dev.troth.node.replica;

/** Tells whether many rounds are closing at once, at this home or at others. Thread-safe. */
final class BurstDetector {
    /** The highest steady load has a tenth of this in a block. */
    static final int MIN_OUTCOME_COUNT = 200;

    static final long HOLD_MILLIS = 500;

    private volatile long endMillis;

    /** A timer is still due after a block only if that block reached its limit on timer work. */
    void recordBlock(long timeMillis, int outcomeCount, long nextTimerMillis) {
        if (outcomeCount >= MIN_OUTCOME_COUNT || nextTimerMillis <= timeMillis) {
            endMillis = timeMillis + HOLD_MILLIS;
        }
    }

    boolean isActive(long timeMillis) {
        return timeMillis < endMillis;
    }
}
