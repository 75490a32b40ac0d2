package dev.troth.node.store;

import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * A file that makes the next start delete a corrupt state store. The replica then re-executes its archive and compares
 * each header with its certificate, so a rebuild cannot hide a divergence.
 */
record CorruptionMarker(Path directory) {
    private static final String PENDING_FILE = "corrupt";

    /** Requests a deletion that is not counted as a corruption. */
    private static final String OBSOLETE_FILE = "obsolete";

    /** The marker of the last rebuild. It keeps the time and the cause. */
    private static final String COMPLETED_FILE = "last-corruption";

    private static final Duration MIN_REBUILD_INTERVAL = Duration.ofHours(24);

    /** Throws if the store was rebuilt recently, because a failing disk would otherwise cause a restart loop. */
    void requestRebuild(String cause) throws IOException {
        Path completed = directory.resolve(COMPLETED_FILE);
        if (Files.exists(completed)
                && Files.getLastModifiedTime(completed)
                        .toInstant()
                        .isAfter(Instant.now().minus(MIN_REBUILD_INTERVAL))) {
            throw new IOException("it is corrupt for the second time in " + MIN_REBUILD_INTERVAL.toHours()
                    + " hours; replace the disk, or delete " + completed + " to allow another rebuild");
        }
        Files.writeString(directory.resolve(PENDING_FILE), cause + "\n");
    }

    void requestDeletion() throws IOException {
        Files.writeString(directory.resolve(OBSOLETE_FILE), "");
    }

    /** The store must be closed. The marker is removed last, so an interrupted deletion is repeated. */
    void deleteStoreIfRequested() throws IOException {
        Path pending = directory.resolve(PENDING_FILE);
        Path obsolete = directory.resolve(OBSOLETE_FILE);
        if (Files.exists(pending) || Files.exists(obsolete)) {
            var disk = new LocalDisk(directory);
            disk.syncDirectory();
            List<String> markers = List.of(PENDING_FILE, OBSOLETE_FILE, COMPLETED_FILE);
            disk.listFiles().stream().filter(name -> !markers.contains(name)).forEach(disk::delete);
            disk.syncDirectory();
            if (Files.exists(pending)) {
                Files.move(pending, directory.resolve(COMPLETED_FILE), StandardCopyOption.ATOMIC_MOVE);
            }
            Files.deleteIfExists(obsolete);
            disk.syncDirectory();
        }
    }
}
