package dev.troth.node.replica;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Delays the write of a checkpoint at random, so that the replicas of a quorum rarely write at the same time. The write
 * must still end before the next checkpoint, whose header needs its digest. See journal/checkpoint-tail.md.
 */
final class CheckpointJitter {
    /** A shorter write delays no block noticeably. */
    private static final long MIN_WRITE_NANOS = Duration.ofMillis(20).toNanos();

    /** Below the interval of {@link CheckpointPacer}. Checkpoints that follow each other sooner are a backlog. */
    private static final long PERIOD_NANOS = Duration.ofMillis(1_700).toNanos();

    private final RandomGenerator random;
    private long lastArrivalNanos;
    private long nanosPerSource;

    CheckpointJitter(RandomGenerator random) {
        this.random = random;
    }

    /**
     * Returns a delay that leaves twice the estimated time for a checkpoint of {@code sourceCount} row sources,
     * before the next checkpoint and before a common deadline. {@code untilDeadlineMillis} is negative if none is ahead.
     */
    long drawDelayNanos(int sourceCount, long nowNanos, long untilDeadlineMillis) {
        boolean isBacklog = nowNanos - lastArrivalNanos < PERIOD_NANOS;
        lastArrivalNanos = nowNanos;
        long writeNanos = nanosPerSource * sourceCount;
        long availableNanos = untilDeadlineMillis < 0
                ? PERIOD_NANOS
                : Math.min(PERIOD_NANOS, TimeUnit.MILLISECONDS.toNanos(untilDeadlineMillis));
        long maxDelayNanos = availableNanos - 2 * writeNanos;
        return isBacklog || writeNanos < MIN_WRITE_NANOS || maxDelayNanos <= 0 ? 0 : random.nextLong(maxDelayNanos);
    }

    void recordWrite(int sourceCount, long elapsedNanos) {
        nanosPerSource = elapsedNanos / sourceCount;
    }
}
