package dev.troth.node.replication;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Runs {@code observer} after every task of {@code delegate}, and tells other threads for how long a task has been running. */
final class ObservedExecutor implements SerialExecutor {
    private final SerialExecutor delegate;
    private final LongSupplier nanoClock;
    private final Runnable observer;
    private volatile long taskStartNanos;
    private volatile boolean running;

    ObservedExecutor(SerialExecutor delegate, LongSupplier nanoClock, Runnable observer) {
        this.delegate = delegate;
        this.nanoClock = nanoClock;
        this.observer = observer;
    }

    @Override
    public void execute(Runnable task) {
        delegate.execute(() -> runAndObserve(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, () -> runAndObserve(task));
    }

    /** Returns 0 between tasks. */
    long getTaskAgeNanos() {
        return running ? Math.max(0, nanoClock.getAsLong() - taskStartNanos) : 0;
    }

    private void runAndObserve(Runnable task) {
        taskStartNanos = nanoClock.getAsLong();
        running = true;
        task.run();
        observer.run();
        running = false;
    }
}
