package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ArchivedBlocks;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.proto.NodeConfig;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an organization's block archive that holds only certified blocks in an unbroken chain from height 1. The
 * state is a function of those blocks, so nothing else is copied. An interrupted run leaves a valid, shorter backup.
 */
public final class ArchiveBackup implements AutoCloseable {
    private static final String MANIFEST_FILE = "backup.json";

    private final FileChannel lock;
    private final BlockArchive archive;
    private final @Nullable Path manifestFile;
    private final BackupManifest.Builder manifest;
    private KeyHistory keys;
    private ByteString lastHeaderHash;

    private ArchiveBackup(
            Path directory, @Nullable Path manifestFile, BackupManifest.Builder manifest, Federation federation)
            throws IOException, VerificationException {
        this.manifestFile = manifestFile;
        this.manifest = manifest;
        this.keys = KeyHistory.verify(federation, manifest.getOrganizationId(), manifest.getKeyHistoryList());
        this.lock = ProcessEnvironment.lockDirectory(directory.toAbsolutePath());
        this.archive = BlockArchive.open(new LocalDisk(directory.resolve(BlockArchive.DIRECTORY_NAME)));
        this.lastHeaderHash = archive.getHeight() == 0
                ? Hashes.ZERO
                : Hashes.hashHeader(
                        archive.read(archive.getHeight()).getCertificate().getHeader());
    }

    /** Opens the backup in {@code directory} for appending, or creates one there if it is new or empty. */
    public static ArchiveBackup open(Path directory, Federation federation, String organizationId)
            throws IOException, VerificationException {
        Path manifestFile = directory.resolve(MANIFEST_FILE);
        if (!Files.exists(manifestFile)) {
            ConfigFiles.createEmptyDirectory(directory);
            // Blocks hold other parties' prices and conditions.
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            ConfigFiles.writePublic(
                    manifestFile,
                    BackupManifest.newBuilder()
                            .setFederationId(federation.getId())
                            .setOrganizationId(organizationId));
        }
        return new ArchiveBackup(
                directory, manifestFile, readManifest(directory, federation, organizationId), federation);
    }

    /** Copies a backup into the replica's new or empty data directory, verifying each block. Returns their count. */
    public static long restore(Path directory, ReplicaDirectory replica) throws IOException, VerificationException {
        NodeConfig config = replica.readConfig();
        Federation federation = Json.readFile(
                        replica.path().resolve(config.getFederationFile()), Federation.newBuilder())
                .build();
        BackupManifest.Builder manifest = readManifest(directory, federation, config.getOrganizationId());
        ConfigFiles.createEmptyDirectory(replica.getDataDirectory());
        try (var source = BlockArchive.openReadOnly(
                        LocalDisk.openReadOnly(directory.resolve(BlockArchive.DIRECTORY_NAME)));
                var target = new ArchiveBackup(replica.getDataDirectory(), null, manifest, federation)) {
            while (target.getHeight() < source.getHeight()) {
                target.append(source.read(target.getHeight() + 1));
            }
            target.sync();
            checkHeight(source, manifest);
            return target.getHeight();
        } catch (CorruptBlockException e) {
            throw new DeploymentException(
                    "the backup is damaged, and only the blocks before the damage were restored", e);
        }
    }

    /**
     * Throws {@link CorruptBlockException} if {@code archiveDirectory} belongs to a backup and has lost its last blocks.
     * An archive alone cannot distinguish that from a torn write.
     */
    public static void checkCompleteness(Path archiveDirectory, BlockArchive archive) {
        Path manifestFile = archiveDirectory.resolve("..").resolve(MANIFEST_FILE);
        if (Files.exists(manifestFile)) {
            checkHeight(archive, Json.readFile(manifestFile, BackupManifest.newBuilder()));
        }
    }

    private static void checkHeight(BlockArchive archive, BackupManifest.Builder manifest) {
        if (archive.getHeight() < manifest.getHeight()) {
            throw new CorruptBlockException(archive.getHeight() + 1);
        }
    }

    private static BackupManifest.Builder readManifest(Path directory, Federation federation, String organizationId) {
        var manifest = Json.readFile(directory.resolve(MANIFEST_FILE), BackupManifest.newBuilder());
        if (!manifest.getFederationId().equals(federation.getId())
                || !manifest.getOrganizationId().equals(organizationId)) {
            throw new DeploymentException("%s is a backup of %s in federation %s, not of %s in %s"
                    .formatted(
                            directory,
                            manifest.getOrganizationId(),
                            manifest.getFederationId(),
                            organizationId,
                            federation.getId()));
        }
        return manifest;
    }

    public long getHeight() {
        return archive.getHeight();
    }

    /** Appends the next block after verifying its certificate, its content and its link to the previous block. */
    public void append(ArchivedBlock block) throws VerificationException {
        BlockHeader header = keys.verifyCertificate(block.getCertificate());
        if (header.getHeight() != getHeight() + 1 || !header.getPreviousHash().equals(lastHeaderHash)) {
            throw new VerificationException(
                    "the block at height=" + header.getHeight() + " does not follow the backup's block " + getHeight());
        }
        ArchivedBlocks.verifyContent(block, header);
        if (header.hasNextKeySet() && header.getKeyEpoch() == manifest.getKeyHistoryCount()) {
            keys = keys.append(block.getCertificate());
            manifest.addKeyHistory(block.getCertificate());
            writeManifest();
        }
        archive.append(block);
        lastHeaderHash = Hashes.hashHeader(block.getCertificate().getHeader());
    }

    /** Makes the appended blocks durable, then records their height in the manifest. */
    public void sync() {
        archive.sync();
        if (getHeight() > manifest.getHeight()) {
            manifest.setHeight(getHeight());
            writeManifest();
        }
    }

    private void writeManifest() {
        if (manifestFile != null) {
            ConfigFiles.writePublic(manifestFile, manifest);
        }
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            archive.close();
        }
    }
}
