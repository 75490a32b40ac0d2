package dev.troth.node.detector;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures for how long the oldest committed block has been waiting for its execution. The wait for a certificate does not count, because
 * a failed leader causes one.
 */
final class BacklogMeter {
    private static final int MAX_SAMPLE_COUNT = 256;

    private record Sample(long committedHeight, long timeNanos) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    long measureAgeNanos(long committedHeight, long executedHeight, long nowNanos) {
        while (!samples.isEmpty() && samples.getFirst().committedHeight() <= executedHeight) {
            samples.removeFirst();
        }
        long sampledHeight =
                samples.isEmpty() ? executedHeight : samples.getLast().committedHeight();
        if (committedHeight > sampledHeight && samples.size() < MAX_SAMPLE_COUNT) {
            samples.add(new Sample(committedHeight, nowNanos));
        }
        return samples.isEmpty() ? 0 : nowNanos - samples.getFirst().timeNanos();
    }
}
