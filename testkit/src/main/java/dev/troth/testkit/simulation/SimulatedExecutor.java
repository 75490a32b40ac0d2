package dev.troth.testkit.simulation;

import dev.troth.node.runtime.CancellableTask;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.SerialExecutor.ScheduledTask;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/**
 * A thread of a simulated process. A task takes no virtual time, but starts after a random scheduling delay, which
 * varies how the threads interleave. The latency of a task's syncs delays the same thread's next task.
 */
final class SimulatedExecutor implements SerialExecutor {
    private final String name;
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Runnable runNextTask = this::runNextTask;
    private boolean scheduled;
    private long blockedNanos;
    private long stalledUntilNanos;

    SimulatedExecutor(String name, Simulation simulation, SimulatedProcess process, RandomGenerator random) {
        this.name = name;
        this.simulation = simulation;
        this.process = process;
        this.random = random;
    }

    @Override
    public void execute(Runnable task) {
        if (process.isAlive()) {
            tasks.add(task);
            scheduleNextTask();
        }
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        var timer = new CancellableTask(task);
        simulation.schedule(delay, () -> {
            if (!timer.isCancelled()) {
                execute(timer);
            }
        });
        return timer;
    }

    String getName() {
        return name;
    }

    void stallUntil(long elapsedNanos) {
        stalledUntilNanos = elapsedNanos;
    }

    void scheduleNextTask() {
        if (!scheduled && !tasks.isEmpty()) {
            scheduled = true;
            long delayNanos = Math.max(blockedNanos, stalledUntilNanos - simulation.getElapsedNanos());
            simulation.scheduleNanos(delayNanos + drawSchedulingDelayNanos(), runNextTask);
            blockedNanos = 0;
        }
    }

    private void runNextTask() {
        if (!process.isAlive() || process.isPaused() || process.isBlocked(name)) {
            scheduled = false;
            return;
        }
        process.setRunningThreadName(name);
        long syncNanos = process.runTask(tasks.remove());
        process.setRunningThreadName("");
        if (process.hasProductionProfile()) {
            stalledUntilNanos = Math.max(stalledUntilNanos, simulation.getElapsedNanos() + syncNanos);
        } else {
            blockedNanos = syncNanos;
        }
        scheduled = false;
        scheduleNextTask();
    }

    /** Mostly microseconds, with a tail that lets one thread fall several blocks behind another. */
    private long drawSchedulingDelayNanos() {
        int rank = random.nextInt(1_000);
        return random.nextLong(rank == 0 ? 20_000_000 : rank < 30 ? 2_000_000 : 100_000);
    }
}
