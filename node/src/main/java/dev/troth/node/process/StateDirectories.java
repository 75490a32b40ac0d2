package dev.troth.node.process;

import dev.troth.core.store.StateStore;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.runtime.StateCopies;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.store.StoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The state store and its copies in a data directory. */
final class StateDirectories implements StateCopies, AutoCloseable {
    private static final String STORE_DIRECTORY = "state";

    private final Path dataDirectory;
    private @Nullable RocksStateStore store;
    private final CountDownLatch restartRequest = new CountDownLatch(1);

    StateDirectories(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
    }

    synchronized RocksStateStore openStore() {
        if (store == null) {
            Path incoming = dataDirectory.resolve(INCOMING_DIRECTORY);
            Path directory = dataDirectory.resolve(STORE_DIRECTORY);
            if (Files.exists(incoming.resolve(VERIFIED_FILE))) {
                StoreFiles.replaceStore(directory, incoming);
            }
            StoreFiles.deleteDirectory(incoming);
            deleteSnapshot();
            new LocalDisk(directory).delete(VERIFIED_FILE);
            store = new RocksStateStore(directory);
        }
        return store;
    }

    /** Returns false if {@code timeout} elapses first. */
    boolean awaitRestartRequest(Duration timeout) throws InterruptedException {
        return restartRequest.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void writeSnapshot() {
        deleteSnapshot();
        openStore().writeSnapshot(dataDirectory.resolve(SNAPSHOT_DIRECTORY));
    }

    @Override
    public StateStore openIncoming() {
        var copy = new RocksStateStore(dataDirectory.resolve(INCOMING_DIRECTORY));
        try {
            copy.verifyChecksums();
        } catch (RuntimeException exception) {
            copy.close();
            throw exception;
        }
        return copy;
    }

    @Override
    public void restartReplica() {
        restartRequest.countDown();
    }

    @Override
    public synchronized void close() {
        if (store != null) {
            store.close();
        }
    }

    private void deleteSnapshot() {
        StoreFiles.deleteDirectory(dataDirectory.resolve(SNAPSHOT_DIRECTORY));
        // RocksDB builds a snapshot under this name.
        StoreFiles.deleteDirectory(dataDirectory.resolve(SNAPSHOT_DIRECTORY + ".tmp"));
    }
}
