package dev.troth.testkit.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Monotonic nanoseconds from the start of a run, which falls on a whole wall-clock millisecond. */
final class RunClock {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final long startEpochMillis;
    private final long originNanos;

    RunClock(Duration startDelay) {
        this(Instant.now().plus(startDelay));
    }

    RunClock(Instant start) {
        Instant now = Instant.now();
        long nowNanos = System.nanoTime();
        startEpochMillis = start.toEpochMilli();
        originNanos = nowNanos
                + Duration.between(now, Instant.ofEpochMilli(startEpochMillis)).toNanos();
    }

    /** Negative before the start. */
    long getNanos() {
        return fromSystemNanos(System.nanoTime());
    }

    long fromSystemNanos(long systemNanos) {
        return systemNanos - originNanos;
    }

    long toEpochMillis(long nanos) {
        return startEpochMillis + TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    /** Returns the time at which it woke. */
    long sleepUntil(long nanos) {
        long now = getNanos();
        for (; now < nanos; now = getNanos()) {
            LockSupport.parkNanos(nanos - now);
        }
        return now;
    }

    /** Returns false if {@code condition} is still false at {@code timeoutNanos}. */
    boolean waitUntil(BooleanSupplier condition, long timeoutNanos) {
        while (!condition.getAsBoolean()) {
            if (getNanos() >= timeoutNanos) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        return true;
    }
}
