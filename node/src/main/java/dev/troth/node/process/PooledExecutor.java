package dev.troth.node.process;

import dev.troth.node.runtime.CancellableTask;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A queue of tasks that the threads of a {@link WorkerPool} run one at a time. While the queue is not empty, the
 * executor is <em>active</em>: exactly one worker or {@link InliningEventLoop} has it, or the pool has deferred it.
 */
final class PooledExecutor implements SerialExecutor {
    /** A longer task gains little from saving a wake-up, and should run in parallel with the other executors. */
    private static final long MAX_SHORT_TASK_NANOS = 500_000;

    private static final int SMOOTHING_TASK_COUNT = 8;

    /** A mean hides a long task among many short ones. Under load such tasks recur, and keep the executor off the event loops. */
    private static final long MAX_INLINED_TASK_NANOS = 1_500_000;

    private static final long LONG_TASK_EXCLUSION_NANOS = Duration.ofMillis(100).toNanos();

    /** Longer than the interval of the periodic syncs. */
    private static final long BLOCKING_EXCLUSION_NANOS = Duration.ofSeconds(5).toNanos();

    private final WorkerPool pool;
    private final SerialExecutor timers;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Includes the running task. */
    private final AtomicInteger taskCount = new AtomicInteger();

    private volatile long meanTaskNanos;

    private volatile long exclusionEndNanos = System.nanoTime();

    PooledExecutor(WorkerPool pool, SerialExecutor timers) {
        this.pool = pool;
        this.timers = timers;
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
        ScheduledTask submission = timers.schedule(delay, () -> execute(timer));
        return () -> {
            timer.cancel();
            submission.cancel();
        };
    }

    /** The periodic tasks of all executors run on the same ticks, so one wake-up serves them. */
    @Override
    public void repeat(Duration interval, Runnable task) {
        schedule(pool.computeTickDelay(interval), () -> {
            task.run();
            repeat(interval, task);
        });
    }

    boolean isInlinable(long nowNanos) {
        return hasShortTasks() && nowNanos - exclusionEndNanos >= 0;
    }

    /** Runs the next task on the calling event loop's thread, and gives the executor up. */
    void runInlinedTask() {
        pool.runInlinedTask(this);
    }

    void dispatchToWorker() {
        pool.dispatch(this);
    }

    /** Call it from the running task. */
    void recordBlocking() {
        excludeFromInlining(BLOCKING_EXCLUSION_NANOS);
    }

    private void excludeFromInlining(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        if (endNanos - exclusionEndNanos > 0) {
            exclusionEndNanos = endNanos;
        }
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
        if (elapsedNanos > MAX_INLINED_TASK_NANOS) {
            excludeFromInlining(LONG_TASK_EXCLUSION_NANOS);
        }
        // The limit keeps one pause of the process from changing the class of an executor.
        long sampleNanos = Math.min(elapsedNanos, 4 * MAX_SHORT_TASK_NANOS);
        long previousNanos = meanTaskNanos;
        meanTaskNanos = previousNanos + (sampleNanos - previousNanos) / SMOOTHING_TASK_COUNT;
        return taskCount.decrementAndGet() > 0;
    }
}
