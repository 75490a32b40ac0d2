package dev.troth.node.replication;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;

/** Runs {@code observer} after every task of {@code delegate}. */
record ObservedExecutor(SerialExecutor delegate, Runnable observer) implements SerialExecutor {
    @Override
    public void execute(Runnable task) {
        delegate.execute(() -> runAndObserve(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        return delegate.schedule(delay, () -> runAndObserve(task));
    }

    private void runAndObserve(Runnable task) {
        task.run();
        observer.run();
    }
}
