package dev.troth.node.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in submission order, though not always on the same thread. Any thread may submit. The queue
 * is unbounded: callers bound it. A task that another task submits may not start until that one has ended, so a task
 * should hand its results over last.
 */
public interface SerialExecutor extends Executor {
    /** Runs {@code task} after {@code delay} on the monotonic clock. */
    ScheduledTask schedule(Duration delay, Runnable task);

    /** Runs {@code task} repeatedly, with {@code interval} before each run. */
    default void repeat(Duration interval, Runnable task) {
        schedule(interval, () -> {
            task.run();
            repeat(interval, task);
        });
    }

    interface ScheduledTask {
        /** Prevents the task from running. Call it on the task's own executor. */
        void cancel();
    }
}
