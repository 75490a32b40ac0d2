package dev.troth.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.StateFiles;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.store.TableFiles;
import dev.troth.node.tls.ExpiryClock;
import dev.troth.node.tls.KeyProofs;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.MarkerFactory;

/** The environment of a replica that runs as its own process. It holds an exclusive lock on the data directory. */
public final class ProcessEnvironment implements Environment, AutoCloseable {
    /** An empty file that is never written again, so that its attributes identify the host directory. */
    private static final String MARKER_FILE_NAME = "marker";

    /** The exit status after a {@link #halt} that needs an operator: {@code EX_SOFTWARE} of sysexits.h. */
    public static final int HALT_EXIT_STATUS = 70;

    /** The exit status after a {@link #halt} whose cause a restart removes: {@code EX_TEMPFAIL} of sysexits.h. */
    public static final int RESTART_EXIT_STATUS = 75;

    /** Marks the event that precedes an exit without shutdown hooks. The appender writes it last, and waits a bounded time for that. */
    public static final Marker LAST_EVENT = MarkerFactory.getMarker("LAST_EVENT");

    public static final String LOCK_FILE = "lock";

    private static final String STATE_DIRECTORY = "state";
    private static final String SCRATCH_DIRECTORY = "scratch-state";

    /** A killed process holds its lock until the kernel has freed its memory. */
    private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /**
     * Makes fewer blocks and slices, for hosts with five replicas a core or more. It is off by default, because it adds up to 240 ms to an
     * acknowledgement. crowded-host.options sets it, and journal/steady-load.md has the measurements.
     */
    private static final boolean IS_HOST_CROWDED = Boolean.getBoolean("troth.crowded");

    private static final Logger LOG = LoggerFactory.getLogger(ProcessEnvironment.class);

    private final Path dataDirectory;
    private final Path hostDirectory;
    private final TlsNetwork network;
    private final FileChannel lockFile;
    private final SecureRandom random = new SecureRandom();
    private final WorkerPool workers;
    private @Nullable RocksStateStore stateStore;
    private @Nullable FileChannel membershipLockFile;
    private @Nullable OffloadSettings offloadSettings;

    public ProcessEnvironment(Path dataDirectory, Path hostDirectory, TlsIdentity identity, String peerListenAddress) {
        this.dataDirectory = dataDirectory.toAbsolutePath();
        this.hostDirectory = hostDirectory.toAbsolutePath();
        this.network = new TlsNetwork(identity, peerListenAddress, this::halt);
        try {
            this.lockFile = lockDirectory(this.dataDirectory);
        } catch (IOException e) {
            network.close();
            throw new UncheckedIOException(
                    "cannot lock data_directory=" + dataDirectory + ": " + InputErrors.describeFileFailure(e), e);
        }
        this.workers = new WorkerPool(this::halt);
    }

    /** Locks {@code file} until {@link #close}, so that no other replica uses the record in the host directory meanwhile. */
    public void lockMembershipRecord(Path file) {
        try {
            membershipLockFile = acquireLock(file);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot lock membership_directory=" + file.getParent() + " (each replica needs its own): "
                            + InputErrors.describeFileFailure(e),
                    e);
        }
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getBootNanos() {
        return BootClock.readNanos();
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public boolean isHostCrowded() {
        return IS_HOST_CROWDED;
    }

    @Override
    public SerialExecutor createExecutor(String name) {
        return workers.createExecutor(name);
    }

    @Override
    public SerialExecutor createGroupIoExecutor(String name) {
        return network.getGroupExecutor();
    }

    @Override
    public SerialExecutor createLogExecutor(String name) {
        return workers.createExecutor(name, network.getGroupExecutor());
    }

    @Override
    public SerialExecutor createPeerExecutor(String name) {
        return workers.createExecutor(name, network.getPeerExecutor());
    }

    @Override
    public boolean waitForCompletion(CompletableFuture<?> future, Duration timeout) {
        workers.runBlocking(() -> {
            try {
                Uninterruptibles.getUninterruptibly(future, timeout);
            } catch (ExecutionException | TimeoutException _) {
                // The caller inspects the future.
            }
        });
        return future.isDone();
    }

    @Override
    public Disk openDisk(String name) {
        return new LocalDisk(createDirectory(dataDirectory.resolve(name)), workers::runBlocking);
    }

    @Override
    public Disk openHostDisk() {
        return new LocalDisk(createDirectory(hostDirectory), workers::runBlocking);
    }

    /** No copy sets a file's inode number and birth time. Java reports the modification time where there is no birth time. */
    @Override
    public String getHostDirectoryId() {
        Path marker = hostDirectory.resolve(MARKER_FILE_NAME);
        if (!Files.exists(marker)) {
            Disk disk = openHostDisk();
            try (DiskFile file = disk.open(MARKER_FILE_NAME)) {
                file.sync();
            }
            disk.syncDirectory();
        }
        try {
            return Files.getAttribute(marker, "unix:ino") + "@" + Files.getAttribute(marker, "creationTime");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + marker + ": " + InputErrors.describeFileFailure(e), e);
        }
    }

    /** Call it before the replica is created. */
    public void setOffloadSettings(@Nullable OffloadSettings settings) {
        offloadSettings = settings;
    }

    @Override
    public @Nullable OffloadSettings getOffloadSettings() {
        return offloadSettings;
    }

    @Override
    public synchronized RocksStateStore openStateStore() {
        if (stateStore == null) {
            deleteScratchDirectory();
            stateStore = new RocksStateStore(createDirectory(dataDirectory.resolve(STATE_DIRECTORY)));
        }
        return stateStore;
    }

    @Override
    public long getUsableStateBytes() {
        return dataDirectory.resolve(STATE_DIRECTORY).toFile().getUsableSpace();
    }

    @Override
    public StateFiles getStateFiles() {
        return new TableFiles(openStateStore());
    }

    @Override
    public StateStore createScratchStore() {
        return new RocksStateStore(dataDirectory.resolve(SCRATCH_DIRECTORY));
    }

    @Override
    public void deleteScratchStore(StateStore store) {
        store.close();
        deleteScratchDirectory();
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    public ExpiryClock getExpiryClock() {
        return network.getExpiryClock();
    }

    public void setCaOverrides(Federation latest) {
        network.setCaOverrides(latest);
    }

    public void setTlsIdentity(TlsIdentity identity) {
        network.setIdentity(identity);
    }

    public void setKeyProofs(KeyProofs proofs) {
        network.setKeyProofs(proofs);
    }

    /** Runs no shutdown hook: a replica whose invariant is broken must not write or send anything more. */
    @Override
    public void halt(Throwable failure) {
        // Reporting the cause takes time, during which the replica must not vote or sign.
        network.stopSending();
        // A task that opens a file can notice the loss before monitorStorage does.
        Throwable cause = failure.getCause() instanceof NoSuchFileException && isDataDirectoryMissing()
                ? createMissingDirectoryError()
                : failure;
        // The first cause is reported, and later callers block until the process ends.
        synchronized (ProcessEnvironment.class) {
            try {
                LOG.error(LAST_EVENT, "halting the replica: {}", cause.toString(), cause);
            } finally {
                Runtime.getRuntime().halt(isRestartable(cause) ? RESTART_EXIT_STATUS : HALT_EXIT_STATUS);
            }
        }
    }

    /**
     * Blocks while {@code condition} holds, and halts the process on a storage fault that makes no task throw. Writes to the open files of a
     * deleted directory succeed, so the replica would count toward a majority with data that no restart can find.
     */
    public void monitorStorage(BooleanSupplier condition) throws InterruptedException {
        while (condition.getAsBoolean()) {
            Thread.sleep(POLL_INTERVAL);
            RuntimeException corruption = openStateStore().getCorruption();
            if (corruption != null) {
                halt(corruption);
            } else if (isDataDirectoryMissing()) {
                halt(createMissingDirectoryError());
            }
        }
    }

    /** Closes the peer port and every connection to another replica. The other threads keep running. */
    public void closeNetwork() {
        network.close();
    }

    /** Waits for running tasks and discards queued ones. Must not be called from one of this environment's threads. */
    @Override
    public void close() {
        workers.close();
        network.close();
        synchronized (this) {
            if (stateStore != null) {
                stateStore.close();
            }
        }
        try (FileChannel _ = membershipLockFile) {
            lockFile.close();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot unlock data_directory=" + dataDirectory + " or the membership_directory", e);
        }
    }

    /** Creates {@code directory} and excludes other processes from it until the result is closed. */
    public static FileChannel lockDirectory(Path directory) throws IOException {
        return acquireLock(createDirectory(directory).resolve(LOCK_FILE));
    }

    private static FileChannel acquireLock(Path path) throws IOException {
        FileChannel file = FileChannel.open(path, CREATE, WRITE);
        long startNanos = System.nanoTime();
        while (file.tryLock() == null) {
            if (System.nanoTime() - startNanos > LOCK_TIMEOUT.toNanos()) {
                file.close();
                throw new IOException(
                        "another process is using it, and did not exit within " + LOCK_TIMEOUT.toSeconds() + " s");
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return file;
    }

    private void deleteScratchDirectory() {
        Path directory = dataDirectory.resolve(SCRATCH_DIRECTORY);
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete directory=" + directory, e);
        }
    }

    private boolean isDataDirectoryMissing() {
        return Files.notExists(dataDirectory.resolve(LOCK_FILE));
    }

    private IOException createMissingDirectoryError() {
        return new IOException("data_directory=" + dataDirectory + " or its lock file was deleted or moved");
    }

    /** The JVM exits by itself when its heap is full, but throws when direct memory or threads run out. */
    private static boolean isRestartable(@Nullable Throwable cause) {
        return cause instanceof RecoverableCorruptionException
                || cause instanceof OutOfMemoryError
                || (cause != null && isRestartable(cause.getCause()));
    }

    /** Syncs the parent too: without its directory entry, power loss would drop a directory's synced files. */
    private static Path createDirectory(Path directory) {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            try {
                Files.createDirectories(directory);
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "cannot create directory=" + directory + ": " + InputErrors.describeFileFailure(e), e);
            }
            new LocalDisk(parent).syncDirectory();
        }
        return directory;
    }
}
