package dev.troth.testkit.simulation;

import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.StateFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process, from its start to its death. A dead process runs no task, writes nothing and sends nothing. */
final class SimulatedProcess implements Environment {
    private static final long NO_TASK = -1;
    private static final Duration MAX_PAUSE_DURING_WAIT = Duration.ofMinutes(1);

    /** These threads share the monitor of a checkpoint, which one of them can hold while it waits. */
    private static final Set<String> CHECKPOINT_THREAD_NAMES = Set.of("seal", "checkpoint");

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final RandomGenerator random;
    private final RandomGenerator schedulingRandom;
    private final long monotonicOriginNanos;
    private final List<SimulatedExecutor> executors = new ArrayList<>();
    private final SerialExecutor clientIoExecutor;
    private final SerialExecutor groupIoExecutor;
    private final SerialExecutor peerIoExecutor;
    private final SimulatedSockets sockets;
    private boolean alive = true;
    private boolean paused;
    private boolean isCheckpointThreadWaiting;

    /** Empty between tasks, and while the innermost task waits. */
    private String runningThreadName = "";

    /** The storage's total sync time when the running task started, or {@link #NO_TASK}. */
    private long syncNanosBeforeTask = NO_TASK;

    SimulatedProcess(Simulation simulation, SimulatedMachine machine) {
        this.simulation = simulation;
        this.machine = machine;
        this.random = simulation.createRandom();
        this.schedulingRandom = simulation.createRandom();
        // As with System.nanoTime, the origin is arbitrary and may be negative.
        this.monotonicOriginNanos = schedulingRandom.nextLong(-(1L << 50), 1L << 50);
        this.clientIoExecutor = createExecutor("io");
        this.groupIoExecutor = hasProductionProfile() ? createExecutor("group-io") : clientIoExecutor;
        this.peerIoExecutor = hasProductionProfile() ? createExecutor("peer-io") : clientIoExecutor;
        this.sockets = new SimulatedSockets(simulation, this);
    }

    @Override
    public long getWallMillis() {
        return machine.getWallMillis() + getObservedSyncNanos() / 1_000_000;
    }

    @Override
    public long getMaxHeapBytes() {
        return machine.getMaxHeapBytes();
    }

    @Override
    public long getBootNanos() {
        return getMonotonicNanos() + machine.getSuspendedNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + machine.getMonotonicNanos() + getObservedSyncNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public SerialExecutor createExecutor(String name) {
        var executor = new SimulatedExecutor(name, simulation, this, schedulingRandom);
        executors.add(executor);
        return executor;
    }

    @Override
    public SerialExecutor createGroupIoExecutor(String name) {
        return hasProductionProfile() ? groupIoExecutor : createExecutor(name);
    }

    /** Runs the simulation's other events below the calling task. So a task that began to wait later also resumes earlier. */
    @Override
    public boolean waitForCompletion(CompletableFuture<?> future, Duration timeout) {
        long taskSyncNanos = getTaskSyncNanos();
        syncNanosBeforeTask = NO_TASK;
        String threadName = runningThreadName;
        boolean wasCheckpointThreadWaiting = isCheckpointThreadWaiting;
        runningThreadName = "";
        isCheckpointThreadWaiting |= CHECKPOINT_THREAD_NAMES.contains(threadName);
        simulation.runInsideTask(() -> !alive || (future.isDone() && !paused), timeout);
        simulation.runInsideTask(() -> !alive || !paused, MAX_PAUSE_DURING_WAIT);
        isCheckpointThreadWaiting = wasCheckpointThreadWaiting;
        runningThreadName = threadName;
        if (!alive) {
            throw new ProcessKilled();
        }
        syncNanosBeforeTask = machine.getStorage().getTotalSyncNanos() - taskSyncNanos;
        executors.forEach(SimulatedExecutor::scheduleNextTask);
        return future.isDone();
    }

    /** A monitor excludes nothing on the simulation's one thread, so the threads that would wait for it do not run. */
    boolean isBlocked(String threadName) {
        return isCheckpointThreadWaiting && CHECKPOINT_THREAD_NAMES.contains(threadName);
    }

    void setRunningThreadName(String threadName) {
        runningThreadName = threadName;
    }

    @Override
    public Disk openDisk(String name) {
        return machine.getStorage().openDisk(name, this::beginMutation);
    }

    @Override
    public Disk openHostDisk() {
        return machine.getStorage().openHostDisk(this::beginMutation);
    }

    @Override
    public String getHostDirectoryId() {
        return machine.getStorage().getHostDirectoryId();
    }

    @Override
    public int getBlocksPerSegment() {
        return machine.getBlocksPerSegment();
    }

    @Override
    public @Nullable OffloadSettings getOffloadSettings() {
        return machine.getOffloadSettings();
    }

    @Override
    public @Nullable StateFiles getStateFiles() {
        return machine.getStateFiles();
    }

    @Override
    public StateStore openStateStore() {
        return machine.getStorage().openStateStore(this::beginMutation);
    }

    @Override
    public Network getNetwork() {
        return sockets;
    }

    @Override
    public void halt(Throwable cause) {
        if (alive) {
            machine.halt(cause);
        }
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    SerialExecutor getClientIoExecutor() {
        return clientIoExecutor;
    }

    /** Returns the thread that serves the connections to the replicas of {@code remoteOrganizationId}. */
    SerialExecutor getIoExecutor(String remoteOrganizationId) {
        return remoteOrganizationId.equals(machine.getOrganizationId()) ? groupIoExecutor : peerIoExecutor;
    }

    /** Runs {@code task}, and returns the duration of its syncs in nanoseconds. */
    long runTask(Runnable task) {
        syncNanosBeforeTask = machine.getStorage().getTotalSyncNanos();
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            halt(failure);
        }
        long syncNanos = getTaskSyncNanos();
        syncNanosBeforeTask = NO_TASK;
        return syncNanos;
    }

    /** Returns how far its syncs have advanced the running task's clocks and delayed the frames that it now sends. */
    long getObservedSyncNanos() {
        return hasProductionProfile() ? getTaskSyncNanos() : 0;
    }

    boolean hasProductionProfile() {
        return simulation.getProfile() == Profile.PRODUCTION;
    }

    SimulatedSockets getSockets() {
        return sockets;
    }

    boolean isAlive() {
        return alive;
    }

    boolean isPaused() {
        return paused;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        executors.forEach(SimulatedExecutor::scheduleNextTask);
    }

    void stallThreads(Predicate<String> selector, Duration duration) {
        for (SimulatedExecutor executor : executors) {
            if (selector.test(executor.getName())) {
                executor.stallUntil(simulation.getElapsedNanos() + duration.toNanos());
            }
        }
    }

    void kill(boolean resetsConnections) {
        alive = false;
        sockets.abandonConnections(resetsConnections);
    }

    private long getTaskSyncNanos() {
        return syncNanosBeforeTask == NO_TASK ? 0 : machine.getStorage().getTotalSyncNanos() - syncNanosBeforeTask;
    }

    private void beginMutation() {
        if (alive) {
            machine.getStorage().countMutation();
        }
        if (!alive) {
            throw new ProcessKilled();
        }
    }
}
