package dev.troth.core.machine;

import dev.troth.ledger.InvariantViolation;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that run one at a time and in order, beside the one thread that submits them. That thread runs what the executor
 * has not started, so it never waits for the executor's scheduling, and the executor may delay or drop its work.
 */
final class TaskQueue {
    private final Executor executor;
    private final int minParallelSize;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    // Guarded by this.
    private @Nullable Throwable failure;

    /** @param minParallelSize the least size of a task for which the executor is used */
    TaskQueue(Executor executor, int minParallelSize) {
        this.minParallelSize = minParallelSize;
        this.executor = executor;
    }

    void submitTask(Runnable task, int size) {
        tasks.add(task);
        if (size >= minParallelSize) {
            executor.execute(this::runTasks);
        }
    }

    /** Returns once every task has ended and its writes are visible. Throws if one has failed. */
    synchronized void finishTasks() {
        runTasks();
        switch (failure) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            default -> throw new InvariantViolation("a task of the fold failed: " + failure, failure);
        }
    }

    private synchronized void runTasks() {
        try {
            for (Runnable task; failure == null && (task = tasks.poll()) != null; ) {
                task.run();
            }
        } catch (RuntimeException | Error thrown) {
            failure = thrown;
        }
    }
}
