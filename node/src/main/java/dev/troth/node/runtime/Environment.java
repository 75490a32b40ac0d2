package dev.troth.node.runtime;

import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.Disk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything nondeterministic that a replica uses. A process implements it with threads, sockets and files; the
 * simulation runs many replicas on one thread. Code that runs under both never blocks on another executor, starts no
 * thread, and reads no other clock or random source.
 */
public interface Environment {
    /** Returns milliseconds since the Unix epoch. This clock can step in either direction. */
    long getWallMillis();

    long getMonotonicNanos();

    /** As {@link #getMonotonicNanos}, but this clock also counts the time for which the kernel suspended the machine. */
    long getBootNanos();

    /** Returns a thread-safe generator. In a process it is cryptographically strong. */
    RandomGenerator getRandom();

    default long getMaxHeapBytes() {
        return JvmHeap.getEffectiveBytes();
    }

    /** Returns whether so many replicas share this host that CPU time matters more than the latency of ordinary inputs. */
    default boolean isHostCrowded() {
        return false;
    }

    /** Creates an executor. A task that throws halts the replica. */
    SerialExecutor createExecutor(String name);

    /**
     * Creates an executor that may share one thread with the others of its kind and with the connections inside the
     * organization, so that a frame is received, handled and answered without waking another thread. Its tasks must not
     * block, because they would delay that traffic.
     */
    default SerialExecutor createGroupIoExecutor(String name) {
        return createExecutor(name);
    }

    /** Creates an executor that may share the thread of the group's connections only while its tasks do not sync. */
    default SerialExecutor createLogExecutor(String name) {
        return createExecutor(name);
    }

    /**
     * Creates an executor whose timers may share a thread with the connections to other organizations, so that a tick sends
     * its frames without waking another thread. A flood on those connections then delays the timers.
     */
    default SerialExecutor createPeerExecutor(String name) {
        return createExecutor(name);
    }

    /**
     * Blocks the calling task until {@code future} is done or {@code timeout} elapses, and returns whether it is done. Only
     * a received frame or a history store may complete the future, and no group I/O executor may call this.
     */
    boolean waitForCompletion(CompletableFuture<?> future, Duration timeout);

    /** Opens the subdirectory {@code name} of the data directory, and creates it if it does not exist. */
    Disk openDisk(String name);

    /** Opens a directory for small files, which is kept with the replica's keys and outlives the data directory. */
    Disk openHostDisk();

    /** Returns an id of that directory which a copy of its files does not have. A snapshot of the whole volume has it. */
    String getHostDirectoryId();

    default int getBlocksPerSegment() {
        return BlockArchive.BLOCKS_PER_SEGMENT;
    }

    /** Returns null if the whole archive stays in the data directory. */
    default @Nullable OffloadSettings getOffloadSettings() {
        return null;
    }

    StateStore openStateStore();

    /** Returns the free space of the state store's volume. */
    default long getUsableStateBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns null if the state store has no files. */
    default @Nullable StateFiles getStateFiles() {
        return null;
    }

    /** Creates an empty store that no restart keeps. At most one exists at a time. */
    default StateStore createScratchStore() {
        return new MemoryStateStore();
    }

    default void deleteScratchStore(StateStore store) {
        store.close();
    }

    Network getNetwork();

    /** Stops the replica at once, as a crash would, and reports {@code cause}. It may return to the caller. */
    void halt(Throwable cause);
}
