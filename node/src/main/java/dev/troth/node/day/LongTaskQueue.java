package dev.troth.node.day;

import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs long tasks in order of arrival on a few executors, which it creates when needed. Confined to the owner's executor. */
final class LongTaskQueue {
    private record Task<T>(Supplier<T> work, Consumer<T> onResult) {}

    private final Environment environment;
    private final Executor owner;
    private final String name;
    private final int maxWorkerCount;
    private final Deque<SerialExecutor> idleWorkers = new ArrayDeque<>();
    private final Deque<Task<?>> tasks = new ArrayDeque<>();
    private int workerCount;

    LongTaskQueue(Environment environment, Executor owner, String name, int maxWorkerCount) {
        this.environment = environment;
        this.owner = owner;
        this.name = name;
        this.maxWorkerCount = maxWorkerCount;
    }

    /** Calls {@code onResult} on the owner's executor. */
    <T> void submitTask(Supplier<T> work, Consumer<T> onResult) {
        tasks.add(new Task<>(work, onResult));
        if (idleWorkers.isEmpty() && workerCount < maxWorkerCount) {
            idleWorkers.add(environment.createExecutor(name + "-" + workerCount++));
        }
        startNextTask();
    }

    private void startNextTask() {
        if (!tasks.isEmpty() && !idleWorkers.isEmpty()) {
            runTask(idleWorkers.remove(), tasks.remove());
        }
    }

    private <T> void runTask(SerialExecutor worker, Task<T> task) {
        // An executor can run an unscheduled task on the thread of its caller.
        worker.schedule(Duration.ZERO, () -> {
            T result = task.work.get();
            owner.execute(() -> {
                idleWorkers.add(worker);
                task.onResult.accept(result);
                startNextTask();
            });
        });
    }
}
