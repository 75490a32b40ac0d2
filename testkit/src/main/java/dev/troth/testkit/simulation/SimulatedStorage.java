package dev.troth.testkit.simulation;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A machine's data directory, state store and host directory, with the faults that they can suffer. */
public final class SimulatedStorage {
    public static final Duration DEFAULT_SYNC_LATENCY = Duration.ofMillis(1);
    public static final String HOST_DIRECTORY_NAME = "host";

    private static final int MAX_LOST_BATCHES = 3;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Runnable powerSwitch;
    private SortedMap<String, SimulatedDirectory> directories = new TreeMap<>();
    private SimulatedDirectory hostDirectory = new SimulatedDirectory();
    private List<List<EncodedRow>> stateBatches = new ArrayList<>();
    private int durableBatchCount;
    private long syncLatencyNanos = DEFAULT_SYNC_LATENCY.toNanos();
    private long totalSyncNanos;
    private int mutationsUntilPowerLoss;
    private boolean full;
    private Predicate<String> failingSyncFilter = _ -> false;
    private Predicate<String> destroyedPagesFilter = _ -> false;
    private @Nullable Mount mount;
    private BiConsumer<String, String> removalListener = (_, _) -> {};

    private record Mount(Path dataDirectory, StateStore stateStore) {}

    SimulatedStorage(Simulation simulation, Runnable powerSwitch) {
        this.simulation = simulation;
        this.random = simulation.createRandom();
        this.powerSwitch = powerSwitch;
    }

    /** Opens a directory from outside any process, to inspect or damage it. */
    public Disk openDisk(String name) {
        return openDisk(name, () -> {});
    }

    /** Gives later processes real files, which no disk fault affects. The caller closes {@code stateStore}. */
    public void mountDirectory(Path dataDirectory, StateStore stateStore) {
        mount = new Mount(dataDirectory, stateStore);
    }

    /** While the disk is full, a write that would grow a file stores a random prefix and throws. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /**
     * Makes the sync of each written file in the selected directories throw, as on a full thin pool. The data stays readable
     * until {@link #evictPageCache} or a power loss, although a later sync does not write it. The host directory has the
     * name {@link #HOST_DIRECTORY_NAME}.
     */
    public void setFailingSyncs(Predicate<String> directoryNameFilter) {
        failingSyncFilter = directoryNameFilter;
    }

    /** {@code listener} gets the names of a directory and a file, just before that file is deleted or renamed. */
    public void setRemovalListener(BiConsumer<String, String> listener) {
        removalListener = listener;
    }

    void reportRemoval(String directoryName, String fileName) {
        removalListener.accept(directoryName, fileName);
    }

    /** Drops every clean page, and with them the data whose sync failed. */
    public void evictPageCache() {
        Stream.concat(directories.values().stream(), Stream.of(hostDirectory))
                .flatMap(directory -> directory.listFiles().stream().map(directory::getFile))
                .forEach(SimulatedFile::evictCache);
    }

    /** Sets the mean duration of one sync. */
    public void setSyncLatency(Duration latency) {
        syncLatencyNanos = latency.toNanos();
    }

    /**
     * Cuts the machine's power just before the process's {@code mutationCount}th next write, sync, truncation or
     * directory change, which is in the middle of a task. Zero cancels it.
     */
    public void schedulePowerLoss(int mutationCount) {
        mutationsUntilPowerLoss = mutationCount;
    }

    /** Makes a power loss destroy each page with an unsynced write in the selected directories, synced bytes included. */
    public void setDestroyedDirtyPages(Predicate<String> directoryNameFilter) {
        destroyedPagesFilter = directoryNameFilter;
    }

    /** Flips one bit of the byte at {@code position}, both on the disk and in the page cache. */
    public void corruptByte(String directoryName, String fileName, long position) {
        getDirectory(directoryName).getFile(fileName).flipBit(Math.toIntExact(position), random.nextInt(Byte.SIZE));
    }

    /** Like {@link #corruptByte}, but the page cache keeps the correct byte until it is evicted. */
    public void corruptDeviceByte(String directoryName, String fileName, int position) {
        getDirectory(directoryName).getFile(fileName).flipDurableBit(position, random.nextInt(Byte.SIZE));
    }

    /** Fails every read of the file that covers {@code position}, as a bad sector does. A negative value fails none. */
    public void setUnreadablePosition(String directoryName, String fileName, int position) {
        getDirectory(directoryName).getFile(fileName).setUnreadablePosition(position);
    }

    /** Takes an atomic snapshot of everything that has been written, synced or not. */
    public Snapshot takeSnapshot() {
        return new Snapshot(copyDirectories(directories), List.copyOf(stateBatches), hostDirectory.copy());
    }

    /** Rolls the data directory and the state store back. The machine must have no running process. */
    public void restoreSnapshot(Snapshot snapshot) {
        directories = copyDirectories(snapshot.directories);
        stateBatches = new ArrayList<>(snapshot.stateBatches);
        durableBatchCount = stateBatches.size();
    }

    /** Rolls the host directory back, as restoring a snapshot of its volume does. */
    public void restoreHostDirectory(Snapshot snapshot) {
        hostDirectory = snapshot.hostDirectory.copy();
    }

    /** Copies the host directory's files from {@code snapshot}, as restoring a replica's configuration from a backup does. */
    public void restoreHostFiles(Snapshot snapshot) {
        hostDirectory = snapshot.hostDirectory.copyFiles();
    }

    String getHostDirectoryId() {
        return hostDirectory.getId();
    }

    /** Empties the host directory, as installing a replica's keys on a new machine does. */
    public void eraseHostDirectory() {
        hostDirectory = new SimulatedDirectory();
    }

    /** Empties the data directory and the state store. The machine must have no running process. */
    public void erase() {
        restoreSnapshot(new Snapshot(new TreeMap<>(), List.of(), hostDirectory));
    }

    /** Empties the state store alone. The machine must have no running process. */
    public void eraseStateStore() {
        restoreSnapshot(new Snapshot(directories, List.of(), hostDirectory));
    }

    Disk openDisk(String name, Runnable beforeMutation) {
        return mount != null
                ? new LocalDisk(mount.dataDirectory().resolve(name))
                : new SimulatedDisk(this, name, getDirectory(name), beforeMutation);
    }

    Disk openHostDisk(Runnable beforeMutation) {
        return new SimulatedDisk(this, HOST_DIRECTORY_NAME, hostDirectory, beforeMutation);
    }

    StateStore openStateStore(Runnable beforeMutation) {
        if (mount != null) {
            return mount.stateStore();
        }
        return new SimulatedStateStore(
                stateBatches,
                batch -> {
                    beforeMutation.run();
                    requireFreeSpace();
                    simulation.addToTrace(batch.size());
                    performSync(() -> stateBatches.add(batch));
                },
                () -> {
                    beforeMutation.run();
                    requireFreeSpace();
                    performSync(() -> {
                        stateBatches.clear();
                        durableBatchCount = 0;
                    });
                },
                () -> durableBatchCount = stateBatches.size());
    }

    void countMutation() {
        if (mutationsUntilPowerLoss > 0 && --mutationsUntilPowerLoss == 0) {
            powerSwitch.run();
        }
    }

    void requireFreeSpace() {
        if (full) {
            throw new UncheckedIOException(new DiskFullException());
        }
    }

    void performWrite(SimulatedFile file, int position, byte[] bytes) {
        if (full && position + bytes.length > file.getSize()) {
            file.write(position, Arrays.copyOf(bytes, random.nextInt(Math.max(1, bytes.length))));
            throw new UncheckedIOException(new DiskFullException());
        }
        var checksum = new CRC32C();
        checksum.update(bytes);
        simulation.addToTrace(checksum.getValue());
        file.write(position, bytes);
    }

    void syncFile(String directoryName, SimulatedFile file) {
        if (failingSyncFilter.test(directoryName) && file.hasUnsyncedWrites()) {
            file.failSync(random);
            throw new UncheckedIOException(new DiskFullException());
        }
        performSync(file::sync);
    }

    void performSync(Runnable sync) {
        totalSyncNanos += random.nextLong(syncLatencyNanos / 2, syncLatencyNanos * 3 / 2 + 1);
        sync.run();
    }

    /** Returns the total duration of all syncs so far. */
    public long getTotalSyncNanos() {
        return totalSyncNanos;
    }

    void losePower() {
        mutationsUntilPowerLoss = 0;
        directories.forEach((name, directory) -> {
            if (destroyedPagesFilter.test(name)) {
                directory
                        .listFiles()
                        .forEach(fileName -> directory.getFile(fileName).destroyDirtyPages());
            }
            directory.losePower(random);
        });
        hostDirectory.losePower(random);
        durableBatchCount = Math.max(durableBatchCount, stateBatches.size() - random.nextInt(MAX_LOST_BATCHES + 1));
        stateBatches.subList(durableBatchCount, stateBatches.size()).clear();
    }

    private SimulatedDirectory getDirectory(String name) {
        return directories.computeIfAbsent(name, _ -> new SimulatedDirectory());
    }

    private static SortedMap<String, SimulatedDirectory> copyDirectories(SortedMap<String, SimulatedDirectory> source) {
        SortedMap<String, SimulatedDirectory> copy = new TreeMap<>(source);
        copy.replaceAll((_, directory) -> directory.copy());
        return copy;
    }

    /** The contents of a disk at one instant. It can be restored any number of times. */
    public static final class Snapshot {
        private final SortedMap<String, SimulatedDirectory> directories;
        private final List<List<EncodedRow>> stateBatches;
        private final SimulatedDirectory hostDirectory;

        private Snapshot(
                SortedMap<String, SimulatedDirectory> directories,
                List<List<EncodedRow>> stateBatches,
                SimulatedDirectory hostDirectory) {
            this.directories = directories;
            this.stateBatches = stateBatches;
            this.hostDirectory = hostDirectory;
        }
    }

    /** The cause of an {@link UncheckedIOException} from a full disk. */
    public static final class DiskFullException extends IOException {
        private static final long serialVersionUID = 1L;

        DiskFullException() {
            super("No space left on device");
        }
    }
}
