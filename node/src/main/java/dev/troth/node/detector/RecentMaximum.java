package dev.troth.node.detector;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The longest delay of the last {@link #WINDOW}. */
public final class RecentMaximum {
    /** Covers the gaps between the stalls of an overload, and ends soon after it. */
    private static final Duration WINDOW = Duration.ofSeconds(5);

    /** Stands for a subject without measurements. The resulting timeout is about Raft's own. */
    private static final long UNMEASURED_DELAY_NANOS = Duration.ofMillis(110).toNanos();

    /** A longer delay is an outage, which predicts no further one. */
    static final long MIN_OUTAGE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Sample(long delayNanos, long timeNanos) {}

    /** Ascending by time, and descending by delay. */
    private final Deque<Sample> samples = new ArrayDeque<>();

    public RecentMaximum(long nowNanos) {
        samples.add(new Sample(UNMEASURED_DELAY_NANOS, nowNanos));
    }

    public void addSample(long delayNanos, long nowNanos) {
        long countedNanos = delayNanos < MIN_OUTAGE_NANOS ? delayNanos : UNMEASURED_DELAY_NANOS;
        while (!samples.isEmpty() && samples.getLast().delayNanos() <= countedNanos) {
            samples.removeLast();
        }
        samples.add(new Sample(countedNanos, nowNanos));
        removeExpiredSamples(nowNanos);
    }

    public long getDelayNanos(long nowNanos) {
        removeExpiredSamples(nowNanos);
        return samples.isEmpty() ? 0 : samples.getFirst().delayNanos();
    }

    private void removeExpiredSamples(long nowNanos) {
        while (!samples.isEmpty() && nowNanos - samples.getFirst().timeNanos() > WINDOW.toNanos()) {
            samples.removeFirst();
        }
    }
}
