package dev.troth.node.health;

import com.google.common.primitives.Longs;

/** The maximum of the last ticks' samples. */
final class RecentMaximum {
    /** Longer than a suspicion needs to form, so a delay that reaches all replicas at slightly different times causes none. */
    private static final int TICK_COUNT = 8;

    private final long[] samples = new long[TICK_COUNT];
    private int nextIndex;

    void addSample(long sample) {
        samples[nextIndex] = sample;
        nextIndex = (nextIndex + 1) % TICK_COUNT;
    }

    long getValue() {
        return Longs.max(samples);
    }
}
