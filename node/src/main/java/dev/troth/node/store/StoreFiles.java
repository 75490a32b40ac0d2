package dev.troth.node.store;

import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Operations on the directory of a store that is closed. */
public final class StoreFiles {
    private StoreFiles() {}

    /** Moves the store in {@code replacement} to {@code directory}. After a crash, {@code replacement} is whole or gone. */
    public static void replaceStore(Path directory, Path replacement) {
        try {
            new CorruptionMarker(directory).moveHistoryTo(replacement);
            deleteDirectory(directory);
            Files.move(replacement, directory, StandardCopyOption.ATOMIC_MOVE);
            new LocalDisk(directory.resolve("..")).syncDirectory();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot move directory=" + replacement + " to " + directory + ": " + e, e);
        }
    }

    /** Does nothing if {@code directory} does not exist. */
    public static void deleteDirectory(Path directory) {
        if (Files.exists(directory)) {
            new LocalDisk(directory).deleteFiles();
            try {
                Files.delete(directory);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot delete directory=" + directory + ": " + e, e);
            }
        }
    }
}
