package dev.troth.node.api;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Delays the round feed's large pages while unread responses fill half of their pool. Thousands of starting agents would
 * otherwise fill all of it, so that pages of effects are refused too, and each refusal wastes a page and causes a retry. Tokens take
 * turns. Confined to its executor.
 */
final class PageThrottle {
    private static final Duration RELEASE_INTERVAL = Duration.ofMillis(5);

    /** Bounds the delay of the executor's other tasks. */
    private static final int MAX_RELEASE_COUNT = 64;

    private final SerialExecutor executor;
    private final BooleanSupplier hasCapacity;
    private final FairQueue<Runnable> queue = new FairQueue<>();
    private boolean isScheduled;

    PageThrottle(SerialExecutor executor, BooleanSupplier hasCapacity) {
        this.executor = executor;
        this.hasCapacity = hasCapacity;
    }

    boolean admitsPage() {
        return queue.isEmpty() && hasCapacity.getAsBoolean();
    }

    /** Runs {@code sendPage} at its turn. */
    void enqueuePage(String tokenName, Runnable sendPage) {
        queue.addElement(tokenName, sendPage);
        scheduleRelease();
    }

    private void scheduleRelease() {
        if (!isScheduled && !queue.isEmpty()) {
            isScheduled = true;
            executor.schedule(RELEASE_INTERVAL, this::releasePages);
        }
    }

    /** One page always passes, because a client that does not read can hold its half for a minute. */
    private void releasePages() {
        int count = 0;
        do {
            queue.removeNext(_ -> false).run();
        } while (++count < MAX_RELEASE_COUNT && !queue.isEmpty() && hasCapacity.getAsBoolean());
        isScheduled = false;
        scheduleRelease();
    }
}
