package dev.troth.testkit.replication;

import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Lets a single executor time its syncs. The simulation otherwise charges them only after the task has ended. */
final class SyncTimingEnvironment implements Environment {
    private final Environment delegate;
    private final SimulatedStorage storage;
    private long taskNanos;
    private long syncNanosBeforeTask;

    SyncTimingEnvironment(Environment delegate, SimulatedStorage storage) {
        this.delegate = delegate;
        this.storage = storage;
    }

    @Override
    public long getBootNanos() {
        return getMonotonicNanos();
    }

    @Override
    public long getMonotonicNanos() {
        if (taskNanos != delegate.getMonotonicNanos()) {
            taskNanos = delegate.getMonotonicNanos();
            syncNanosBeforeTask = storage.getTotalSyncNanos();
        }
        return taskNanos + storage.getTotalSyncNanos() - syncNanosBeforeTask;
    }

    @Override
    public long getWallMillis() {
        return delegate.getWallMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return delegate.getRandom();
    }

    @Override
    public SerialExecutor createExecutor(String name) {
        return delegate.createExecutor(name);
    }

    @Override
    public Disk openDisk(String name) {
        return delegate.openDisk(name);
    }

    @Override
    public Disk openHostDisk() {
        return delegate.openHostDisk();
    }

    @Override
    public String getHostDirectoryId() {
        return delegate.getHostDirectoryId();
    }

    @Override
    public StateStore openStateStore() {
        return delegate.openStateStore();
    }

    @Override
    public Network getNetwork() {
        return delegate.getNetwork();
    }

    @Override
    public void halt(Throwable cause) {
        delegate.halt(cause);
    }

    @Override
    public boolean waitForCompletion(CompletableFuture<?> future, Duration timeout) {
        return delegate.waitForCompletion(future, timeout);
    }
}
