package dev.troth.node.health;

import java.util.Arrays;

/** The latencies of the last ticks, in nanoseconds. Ticks before the first sample count as 0. */
final class LatencySeries {
    private final long[] samples;
    private int nextIndex;

    LatencySeries(int tickCount) {
        samples = new long[tickCount];
    }

    void addSample(long nanos) {
        samples[nextIndex] = nanos;
        nextIndex = (nextIndex + 1) % samples.length;
    }

    long getLast() {
        return samples[Math.floorMod(nextIndex - 1, samples.length)];
    }

    /** Returns the latency that both the last sample and most of the others reach. One short pause does not raise it. */
    long computeSustained() {
        if (getLast() == 0) {
            return 0;
        }
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return Math.min(getLast(), sorted[sorted.length / 2]);
    }

    long computeMin() {
        long min = Long.MAX_VALUE;
        for (long sample : samples) {
            min = Math.min(min, sample);
        }
        return min;
    }

    long computeMax() {
        long max = 0;
        for (long sample : samples) {
            max = Math.max(max, sample);
        }
        return max;
    }
}
