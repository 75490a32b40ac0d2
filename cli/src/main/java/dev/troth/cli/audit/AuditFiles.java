package dev.troth.cli.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.deployment.ArchiveBackup;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.ReplicaFiles;
import dev.troth.node.objectstore.HistoryStores;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/** Opens the files that an auditor names. */
final class AuditFiles {
    /** An archive has a skipped height until its replica has copied the blocks that a state transfer left out. */
    static final Comparator<BlockArchive> ARCHIVE_PREFERENCE = Comparator.comparing(
                    (BlockArchive archive) -> archive.getSkippedHeight() == 0)
            .thenComparingLong(BlockArchive::getHeight);

    /** The size of the largest array, and of the largest protobuf message. */
    private static final long MAX_FILE_BYTES = Integer.MAX_VALUE - 8;

    private AuditFiles() {}

    static ByteString readFile(Path file) {
        try {
            if (Files.size(file) > MAX_FILE_BYTES) {
                throw InputErrors.create(file + " has " + Files.size(file) + " bytes; the limit is " + MAX_FILE_BYTES);
            }
            return UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file));
        } catch (IOException e) {
            throw InputErrors.createUnreadable(file, e);
        }
    }

    /** A failure leaves the previous content of a regular file. A symbolic link is followed. */
    static void writeFile(Path file, ByteString content) throws IOException {
        try {
            if (Files.exists(file) && !Files.isRegularFile(file)) {
                // A rename would replace the pipe or the device itself.
                Files.write(file, content.toByteArray());
            } else {
                ConfigFiles.replaceFile(file, content, PosixFilePermissions.fromString("rw-rw-rw-"));
            }
        } catch (NoSuchFileException _) {
            // The original exceptions name the temporary file.
            throw new NoSuchFileException(file.toString());
        } catch (AccessDeniedException _) {
            throw new AccessDeniedException(file.toString());
        }
    }

    /**
     * Opens an archive by its directory, or together with its history stores by its replica's {@code node.json}. A read-only
     * archive holds no open file, so it needs no closing.
     */
    static BlockArchive openArchive(Path path) {
        if (!Files.isRegularFile(path) || !path.toString().endsWith(".json")) {
            return openDirectory(path);
        }
        var files = new ReplicaFiles(path);
        BlockArchive archive = openDirectory(files.getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME));
        OffloadSettings offload = new HistoryStores(path, files.getConfig())
                .openStores(files.getFederation(), HistoryStores::waitForCall);
        if (offload != null) {
            archive.setStore(offload.store());
        }
        return archive;
    }

    private static BlockArchive openDirectory(Path directory) {
        try {
            return ArchiveBackup.openCompleteArchive(directory, () -> openNonEmptyArchive(directory));
        } catch (CorruptBlockException e) {
            throw InputErrors.create("the backup in " + directory + " is damaged: " + e.getMessage());
        }
    }

    private static BlockArchive openNonEmptyArchive(Path directory) {
        BlockArchive archive =
                Files.isDirectory(directory) ? BlockArchive.openReadOnly(LocalDisk.openReadOnly(directory)) : null;
        if (archive == null || archive.getHeight() == 0) {
            throw InputErrors.create(directory + " holds no blocks; an archive is the \"" + BlockArchive.DIRECTORY_NAME
                    + "\" subdirectory of a replica's data directory or of a backup");
        }
        return archive;
    }

    /** Returns the organization's longest archive on this host, preferably one without skipped blocks, as a path for {@link #openArchive}. */
    static Optional<Path> findArchive(ClusterOrganization organization) {
        return organization.replicas().stream()
                .filter(replica -> Files.isDirectory(getArchiveDirectory(replica)))
                .map(replica -> Map.entry(
                        replica, BlockArchive.openReadOnly(LocalDisk.openReadOnly(getArchiveDirectory(replica)))))
                .max(Map.Entry.comparingByValue(ARCHIVE_PREFERENCE))
                .map(Map.Entry::getKey)
                .map(replica -> replica.getDirectory().readConfig().hasHistoryStorage()
                        ? replica.getDirectory().getConfigFile()
                        : getArchiveDirectory(replica));
    }

    private static Path getArchiveDirectory(ClusterReplica replica) {
        return replica.getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME);
    }
}
