package dev.troth.ledger.disk;

import java.util.List;

/**
 * One flat directory. Every method of this type and of {@link DiskFile} throws {@link java.io.UncheckedIOException} on
 * an I/O error. A creation, rename or deletion survives power loss only after {@link #syncDirectory}.
 */
public interface Disk {
    /** Opens the file, and creates it if it does not exist. */
    DiskFile open(String name);

    /** Returns the file names in ascending order. */
    List<String> listFiles();

    /** Atomically replaces {@code target}. */
    void rename(String source, String target);

    void delete(String name);

    void syncDirectory();
}
