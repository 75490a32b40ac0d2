package dev.troth.node.warmup;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes a background thread sleep in proportion to the time that it has waited for a core or for the collector. A low
 * scheduling priority would not do: a starved thread delays every safepoint.
 */
final class CpuThrottle {
    private static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long MAX_SLEEP_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int SLEEP_PER_WAIT = 10;

    private final LongSupplier wallNanos;
    private final LongSupplier cpuNanos;
    private final LongConsumer sleepNanos;
    private long startWallNanos;
    private long startCpuNanos;

    CpuThrottle(LongSupplier wallNanos, LongSupplier cpuNanos, LongConsumer sleepNanos) {
        this.wallNanos = wallNanos;
        this.cpuNanos = cpuNanos;
        this.sleepNanos = sleepNanos;
        startInterval();
    }

    static CpuThrottle createForCurrentThread() {
        return new CpuThrottle(
                System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, LockSupport::parkNanos);
    }

    /** Call it between small units of work. */
    void sleepIfContended() {
        long elapsedNanos = wallNanos.getAsLong() - startWallNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            long waitedNanos = elapsedNanos - (cpuNanos.getAsLong() - startCpuNanos);
            sleepNanos.accept(Math.clamp(SLEEP_PER_WAIT * waitedNanos, 0, MAX_SLEEP_NANOS));
            startInterval();
        }
    }

    private void startInterval() {
        startWallNanos = wallNanos.getAsLong();
        startCpuNanos = cpuNanos.getAsLong();
    }
}
