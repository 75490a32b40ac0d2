package dev.troth.node.process;

import dev.troth.node.runtime.CancellableTask;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A queue of tasks that the threads of a {@link WorkerPool} run one at a time. While the queue is not empty, the
 * executor is <em>active</em>: exactly one worker has it, or the pool has deferred it.
 */
final class PooledExecutor implements SerialExecutor {
    /** A longer task gains little from saving a wake-up, and should run in parallel with the other executors. */
    private static final long MAX_SHORT_TASK_NANOS = 500_000;

    private static final int SMOOTHING_TASK_COUNT = 8;

    private final WorkerPool pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Includes the running task. */
    private final AtomicInteger taskCount = new AtomicInteger();

    private volatile long meanTaskNanos;

    PooledExecutor(WorkerPool pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (taskCount.getAndIncrement() == 0) {
            pool.activate(this);
        }
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        var timer = new CancellableTask(task);
        Future<?> submission = pool.schedule(delay, () -> execute(timer));
        return () -> {
            timer.cancel();
            submission.cancel(false);
        };
    }

    long getMeanTaskNanos() {
        return meanTaskNanos;
    }

    boolean hasShortTasks() {
        return meanTaskNanos < MAX_SHORT_TASK_NANOS;
    }

    Runnable takeTask() {
        return tasks.remove();
    }

    /** Returns whether the executor is still active. If it is not, the caller has given it up. */
    boolean finishTask(long elapsedNanos) {
        // The limit keeps one pause of the process from changing the class of an executor.
        long sampleNanos = Math.min(elapsedNanos, 4 * MAX_SHORT_TASK_NANOS);
        long previousNanos = meanTaskNanos;
        meanTaskNanos = previousNanos + (sampleNanos - previousNanos) / SMOOTHING_TASK_COUNT;
        return taskCount.decrementAndGet() > 0;
    }
}
