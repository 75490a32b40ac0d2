package dev.troth.testkit.simulation;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Delays the frames of one or more links, beyond their latency. */
@FunctionalInterface
public interface LinkImpairment {
    int SEGMENT_BYTES = 1_448;
    /** TLS, TCP, IP and Ethernet. */
    int FRAME_OVERHEAD_BYTES = 90;

    Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

    /** Returns the additional delay of a frame that is sent now, on a link whose one-way delay is {@code latencyNanos}. */
    long drawDelayNanos(int byteCount, long latencyNanos);

    static LinkImpairment createDelay(Duration delay) {
        return (_, _) -> delay.toNanos();
    }

    /** As in TCP, a probe resends a lost segment after two round trips, and a timeout resends a lost probe. */
    static LinkImpairment createLoss(int lossPercent, RandomGenerator random) {
        return (byteCount, latencyNanos) -> {
            long delayNanos = 0;
            for (int sentBytes = 0; sentBytes <= byteCount; sentBytes += SEGMENT_BYTES) {
                if (random.nextInt(100) < lossPercent) {
                    long timeoutNanos = random.nextInt(100) < lossPercent ? RETRANSMISSION_TIMEOUT.toNanos() : 0;
                    delayNanos = Math.max(delayNanos, 4 * latencyNanos + timeoutNanos);
                }
            }
            return delayNanos;
        };
    }

    /** The links that have the returned impairment share one queue, which drains at once after {@code duration}. */
    static LinkImpairment createBottleneck(int bitsPerSecond, Duration duration, Simulation simulation) {
        long endNanos = simulation.getElapsedNanos() + duration.toNanos();
        return new LinkImpairment() {
            private long busyUntilNanos;

            @Override
            public long drawDelayNanos(int byteCount, long latencyNanos) {
                long bitCount = (long) Byte.SIZE * (byteCount + FRAME_OVERHEAD_BYTES);
                busyUntilNanos = Math.max(busyUntilNanos, simulation.getElapsedNanos())
                        + TimeUnit.SECONDS.toNanos(bitCount) / bitsPerSecond;
                return Math.max(0, Math.min(busyUntilNanos, endNanos) - simulation.getElapsedNanos());
            }
        };
    }
}
