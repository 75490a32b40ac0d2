package dev.troth.node.api;

import java.util.concurrent.Executor;

/** Runs tasks on an executor, round-robin by key. Thread-safe. */
final class FairExecutor {
    private final Executor executor;
    private final FairQueue<Runnable> tasks = new FairQueue<>();

    FairExecutor(Executor executor) {
        this.executor = executor;
    }

    void executeTask(String key, Runnable task) {
        synchronized (this) {
            tasks.addElement(key, task);
        }
        executor.execute(() -> takeTask().run());
    }

    private synchronized Runnable takeTask() {
        return tasks.removeNext(_ -> false);
    }
}
