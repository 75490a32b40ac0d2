package dev.troth.node.clock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.troth.node.runtime.Environment;
import java.time.Duration;

/**
 * A reading of the wall clock and the boot clock. Neither measures an interval alone: the wall clock can step, and the
 * boot clock misses a pause that a hypervisor hides from the kernel.
 */
public record LocalInstant(long wallMillis, long nanos) {
    private static final long MAX_DIVERGENCE_MILLIS = 50;

    public static LocalInstant readClocks(Environment environment) {
        return new LocalInstant(environment.getWallMillis(), environment.getBootNanos());
    }

    /** Returns whether each clock has advanced by less than {@code duration} since {@code start}, and neither went back. */
    public boolean isWithin(Duration duration, LocalInstant start) {
        long elapsedMillis = wallMillis - start.wallMillis;
        long elapsedNanos = nanos - start.nanos;
        return elapsedMillis >= 0
                && elapsedMillis < duration.toMillis()
                && elapsedNanos >= 0
                && elapsedNanos < duration.toNanos();
    }

    /** Returns the longer of both clocks' intervals since {@code start}, and at least 0. */
    public long getMaxMillisSince(LocalInstant start) {
        return Math.max(0, Math.max(wallMillis - start.wallMillis, NANOSECONDS.toMillis(nanos - start.nanos)));
    }

    /** Returns whether both clocks have advanced equally since {@code start}. */
    boolean isContinuousWith(LocalInstant start) {
        return Math.abs(wallMillis - start.wallMillis - NANOSECONDS.toMillis(nanos - start.nanos))
                <= MAX_DIVERGENCE_MILLIS;
    }
}
