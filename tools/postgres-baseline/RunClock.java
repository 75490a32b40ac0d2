import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Nanoseconds since the start of the load. */
final class RunClock {
    static final long SECOND = 1_000_000_000L;

    private volatile long startNanos;

    void setStart(long epochMillis) {
        startNanos = Duration.between(Instant.now(), Instant.ofEpochMilli(epochMillis))
                        .toNanos()
                + System.nanoTime();
    }

    long getNanos() {
        return System.nanoTime() - startNanos;
    }

    void sleepUntil(long nanos) {
        for (long delayNanos; (delayNanos = nanos - getNanos()) > 0; ) {
            LockSupport.parkNanos(delayNanos);
        }
    }
}
