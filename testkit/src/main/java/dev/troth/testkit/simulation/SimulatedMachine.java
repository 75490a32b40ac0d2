package dev.troth.testkit.simulation;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.StateFiles;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One replica's host: a clock, a disk that outlives processes, and at most one running process. */
public final class SimulatedMachine {
    private final Simulation simulation;
    private final String organizationId;
    private final String replicaId;
    private final String address;
    private final SimulatedStorage storage;
    private @Nullable SimulatedProcess process;
    private boolean poweredOn = true;
    /** The JVM's own heap would make a seed's run depend on the host. */
    private long maxHeapBytes = 8L << 30;

    private int blocksPerSegment = BlockArchive.BLOCKS_PER_SEGMENT;
    private @Nullable OffloadSettings offloadSettings;
    private @Nullable StateFiles stateFiles;
    private long clockOffsetMillis;
    private long monotonicOffsetNanos;
    private long suspendedNanos;
    private Consumer<Throwable> haltHandler;

    SimulatedMachine(Simulation simulation, String organizationId, String replicaId, String address) {
        this.simulation = simulation;
        this.organizationId = organizationId;
        this.replicaId = replicaId;
        this.address = address;
        this.storage = new SimulatedStorage(simulation, this::losePower);
        this.haltHandler = cause -> {
            throw new SimulationFailure(simulation, this + " halted: " + cause, cause);
        };
    }

    public String getOrganizationId() {
        return organizationId;
    }

    public String getReplicaId() {
        return replicaId;
    }

    public String getAddress() {
        return address;
    }

    long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    /** Applies from the next start. */
    public void setMaxHeapBytes(long bytes) {
        maxHeapBytes = bytes;
    }

    @Nullable
    OffloadSettings getOffloadSettings() {
        return offloadSettings;
    }

    /** Applies from the next start. */
    public void setOffloadSettings(@Nullable OffloadSettings settings) {
        offloadSettings = settings;
    }

    @Nullable
    StateFiles getStateFiles() {
        return stateFiles;
    }

    /** The simulated state store has no files of its own for a scrub to read. */
    public void setStateFiles(StateFiles files) {
        stateFiles = files;
    }

    int getBlocksPerSegment() {
        return blocksPerSegment;
    }

    /** Call it while the archive has fewer blocks than that. Applies from the next start. */
    public void setBlocksPerSegment(int blockCount) {
        blocksPerSegment = blockCount;
    }

    public SimulatedStorage getStorage() {
        return storage;
    }

    /** Starts a process and returns its environment, on which the caller builds the code under test. */
    public Environment start() {
        if (isRunning()) {
            throw new IllegalStateException(this + " is already running");
        }
        poweredOn = true;
        process = new SimulatedProcess(simulation, this);
        return process;
    }

    /** Starts a process and runs {@code main} as its first task. Returns null if the process died during that task. */
    public <T> @Nullable T startProgram(Function<Environment, T> main) {
        Environment environment = start();
        try {
            T program = main.apply(environment);
            return isRunning() ? program : null;
        } catch (RuntimeException | ProcessKilled failure) {
            environment.halt(failure);
            return null;
        }
    }

    /** Returns whether a process exists, paused or not. */
    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Runs {@code task} on the process's I/O thread, as a client request would. Dropped if no process is running. */
    public void execute(Runnable task) {
        if (process != null) {
            process.getClientIoExecutor().execute(task);
        }
    }

    /** Kills the process. Its connections are reset, and its unsynced writes stay in the page cache. */
    public void crash() {
        SimulatedProcess killed = process;
        process = null;
        if (killed != null) {
            killed.kill(poweredOn);
        }
    }

    /** Kills the process without notifying its peers, and drops or tears its unsynced writes. */
    public void losePower() {
        poweredOn = false;
        crash();
        storage.losePower();
    }

    /** Suspends every thread of the process. Its clocks keep running and its connections stay open. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    /** Stops the executors whose names {@code selector} accepts for {@code duration}, while the others continue. */
    public void stallThreads(Predicate<String> selector, Duration duration) {
        if (process != null) {
            process.stallThreads(selector, duration);
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    /** Steps the wall clock to the true time plus {@code offset}. */
    public void setClockOffset(Duration offset) {
        clockOffsetMillis = offset.toMillis();
    }

    /** Steps the monotonic and boot clocks, but no scheduled task. A negative step hides a pause from them. */
    public void stepMonotonicClock(Duration step) {
        monotonicOffsetNanos += step.toNanos();
    }

    /** Advances only the boot clock, as Linux does when it resumes from a suspension of {@code duration}. */
    public void recordSuspension(Duration duration) {
        suspendedNanos += duration.toNanos();
    }

    long getSuspendedNanos() {
        return suspendedNanos;
    }

    /** Replaces the default reaction to {@link Environment#halt}, which is to throw {@link SimulationFailure}. */
    public void setHaltHandler(Consumer<Throwable> handler) {
        haltHandler = handler;
    }

    long getWallMillis() {
        return simulation.getWallMillis() + clockOffsetMillis;
    }

    long getMonotonicNanos() {
        return simulation.getElapsedNanos() + monotonicOffsetNanos;
    }

    boolean isPoweredOn() {
        return poweredOn;
    }

    @Nullable
    SimulatedProcess getProcess() {
        return process;
    }

    /** The handler runs as its own event, so the halted code cannot catch what the handler throws. */
    void halt(Throwable cause) {
        crash();
        simulation.scheduleNanos(0, () -> haltHandler.accept(cause));
    }

    @Override
    public String toString() {
        return organizationId + '/' + replicaId;
    }
}
