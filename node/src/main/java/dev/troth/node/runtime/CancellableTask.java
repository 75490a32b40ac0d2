package dev.troth.node.runtime;

import org.jspecify.annotations.Nullable;

/** A scheduled task that can still be cancelled after its delay has ended, while it waits in its executor's queue. */
public final class CancellableTask implements Runnable, SerialExecutor.ScheduledTask {
    private @Nullable Runnable task;

    public CancellableTask(Runnable task) {
        this.task = task;
    }

    public boolean isCancelled() {
        return task == null;
    }

    @Override
    public void run() {
        if (task != null) {
            task.run();
        }
    }

    @Override
    public void cancel() {
        task = null;
    }
}
