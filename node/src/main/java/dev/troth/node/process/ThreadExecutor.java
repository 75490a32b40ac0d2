package dev.troth.node.process;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A serial executor with its own thread, which starts with the first task. */
final class ThreadExecutor implements SerialExecutor {
    private final ScheduledThreadPoolExecutor pool;
    private final Consumer<Throwable> failureHandler;

    ThreadExecutor(String name, Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        this.pool = new ScheduledThreadPoolExecutor(
                1,
                Thread.ofPlatform().name("troth-" + name).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.setRemoveOnCancelPolicy(true);
        pool.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(() -> runTask(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        ScheduledFuture<?> future =
                pool.schedule(() -> runTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    /** Discards the queued tasks. The running one is not interrupted, because an interrupt closes a file channel. */
    void shutdown() {
        pool.shutdown();
    }

    void awaitTermination() {
        pool.close();
    }

    private void runTask(Runnable task) {
        if (pool.isShutdown()) {
            return;
        }
        try {
            task.run();
        } catch (Throwable failure) {
            failureHandler.accept(failure);
        }
    }
}
