package dev.troth.testkit.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The requests that wait for a stream of one HTTP/2 connection. Vert.x's pool also queues them, but timing out tens of
 * thousands a second there saturates the load generator. Not thread-safe.
 */
final class AttemptQueue {
    private static final int INITIAL_STREAM_LIMIT = 100;

    private record Attempt(long expiryNanos, Runnable start, Runnable onTimeout) {}

    private final long timeoutNanos;
    private final Queue<Attempt> attempts = new ArrayDeque<>();
    private long streamLimit = INITIAL_STREAM_LIMIT;
    private int startedCount;

    AttemptQueue(Duration timeout) {
        timeoutNanos = timeout.toNanos();
    }

    void setStreamLimit(long limit) {
        streamLimit = limit;
    }

    /** Runs one of the callbacks. {@link #finishAttempt} must follow {@code start}. */
    void addAttempt(Runnable start, Runnable onTimeout) {
        attempts.add(new Attempt(System.nanoTime() + timeoutNanos, start, onTimeout));
        startAttempts();
    }

    void finishAttempt() {
        startedCount--;
        startAttempts();
    }

    private void startAttempts() {
        long nowNanos = System.nanoTime();
        while (!attempts.isEmpty() && nowNanos - attempts.element().expiryNanos() >= 0) {
            attempts.remove().onTimeout().run();
        }
        while (!attempts.isEmpty() && startedCount < streamLimit) {
            startedCount++;
            attempts.remove().start().run();
        }
    }
}
