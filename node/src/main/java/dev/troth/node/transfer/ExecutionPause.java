package dev.troth.node.transfer;

import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether an attempt of a state transfer keeps the replica from executing blocks. The group may need this replica's signature, so a pause
 * ends when the attempt makes no progress. Thread-safe.
 */
final class ExecutionPause {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExecutionPause.class);
    private static final Duration MIN_IDLE_TIMEOUT = Duration.ofSeconds(1);

    /** A connection's handshake, or the confirmation of an archive by two replicas, with one repeated request. */
    private static final int ROUND_TRIPS_PER_TIMEOUT = 6;

    private final LongSupplier nanoClock;
    private final Supplier<Duration> roundTrip;
    private volatile boolean isActive;
    private volatile long progressNanos;

    ExecutionPause(LongSupplier nanoClock, Supplier<Duration> roundTrip) {
        this.nanoClock = nanoClock;
        this.roundTrip = roundTrip;
    }

    boolean isActive() {
        return isActive;
    }

    /** Begins the pause, or restarts its timeout. */
    void renewPause() {
        progressNanos = nanoClock.getAsLong();
        isActive = true;
    }

    void endPause() {
        isActive = false;
    }

    /** Returns true if this call has ended the pause. {@code cause} names what the attempt waits for. */
    boolean endPauseIfIdle(String cause) {
        Duration timeout = MIN_IDLE_TIMEOUT.plus(roundTrip.get().multipliedBy(ROUND_TRIPS_PER_TIMEOUT));
        if (!isActive || nanoClock.getAsLong() - progressNanos < timeout.toNanos()) {
            return false;
        }
        LOGGER.info("Executing blocks while a state transfer waits for {}", cause);
        endPause();
        return true;
    }
}
