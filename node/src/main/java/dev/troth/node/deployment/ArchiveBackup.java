package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.ChainVerifier;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.peer.UnacknowledgedSlices;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.ExtractedMessages;
import dev.troth.proto.Federation;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an organization's block archive that holds only certified blocks in an unbroken chain from height 1. The
 * state is a function of those blocks, so nothing else is copied. An interrupted run leaves a valid, shorter backup.
 */
public final class ArchiveBackup implements AutoCloseable {
    private static final String MANIFEST_FILE = "backup.json";
    private static final int RESTORE_BATCH_SIZE = 64;

    private final FileChannel lock;
    private final BlockArchive archive;
    private final ChainVerifier chain;
    private final @Nullable Path manifestFile;
    private final BackupManifest.Builder manifest;
    private @Nullable BackupIndex index;

    private ArchiveBackup(
            Path directory, @Nullable Path manifestFile, BackupManifest.Builder manifest, Federation federation)
            throws IOException, VerificationException {
        this.manifestFile = manifestFile;
        this.manifest = manifest;
        this.lock = ProcessEnvironment.lockDirectory(directory.toAbsolutePath());
        this.archive = BlockArchive.open(new LocalDisk(directory.resolve(BlockArchive.DIRECTORY_NAME)));
        ByteString lastHeaderHash = archive.getHeight() == 0
                ? Hashes.ZERO
                : Hashes.hashHeader(
                        archive.read(archive.getHeight()).getCertificate().getHeader());
        this.chain = new ChainVerifier(
                federation,
                manifest.getOrganizationId(),
                manifest.getKeyHistoryList(),
                archive.getHeight(),
                lastHeaderHash);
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
        var backup = new ArchiveBackup(
                directory, manifestFile, readManifest(directory, federation, organizationId), federation);
        backup.index = new BackupIndex(directory);
        return backup;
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
                long lastHeight = Math.min(source.getHeight(), target.getHeight() + RESTORE_BATCH_SIZE);
                target.appendAll(LongStream.rangeClosed(target.getHeight() + 1, lastHeight)
                        .mapToObj(source::read));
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
     * Opens a replica's or a backup's archive, also beside its writer. Throws {@link CorruptBlockException} if a backup has
     * lost its last blocks, which an archive alone cannot distinguish from a torn write.
     */
    public static BlockArchive openArchive(Path archiveDirectory) {
        Path manifestFile = archiveDirectory.resolve("..").resolve(MANIFEST_FILE);
        // The manifest is read first, because a running backup advances it after the archive.
        BackupManifest.Builder manifest = Files.exists(manifestFile)
                ? Json.readFile(manifestFile, BackupManifest.newBuilder())
                : BackupManifest.newBuilder();
        BlockArchive archive = BlockArchive.openReadOnly(LocalDisk.openReadOnly(archiveDirectory));
        checkHeight(archive, manifest);
        return archive;
    }

    /** Returns the unacknowledged messages of the backup in {@code directory}, for each other member of the federation. */
    public static List<ExtractedMessages> extractMessages(Path directory, Federation federation) {
        String senderId = Json.readFile(directory.resolve(MANIFEST_FILE), BackupManifest.newBuilder())
                .getOrganizationId();
        Set<String> receiverIds = federation.getOrganizationsList().stream()
                .map(Organization::getId)
                .filter(id -> !id.equals(senderId))
                .collect(Collectors.toSet());
        try (var source = openArchive(directory.resolve(BlockArchive.DIRECTORY_NAME))) {
            // A running backup writes the key history before the blocks that need it.
            BackupManifest.Builder manifest = readManifest(directory, federation, senderId);
            return UnacknowledgedSlices.readSlices(source, senderId, manifest.getKeyHistoryList(), receiverIds)
                    .entrySet()
                    .stream()
                    .map(entry -> ExtractedMessages.newBuilder()
                            .setSender(senderId)
                            .setReceiver(entry.getKey())
                            .addAllSlices(entry.getValue())
                            .build())
                    .toList();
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

    /** Appends the next blocks, up to the first that fails. Blocks of one call share records, and so take less space. */
    public void appendAll(Stream<ArchivedBlock> blocks) throws VerificationException {
        List<ArchivedBlock> verified = new ArrayList<>();
        try {
            for (Iterator<ArchivedBlock> remaining = blocks.iterator(); remaining.hasNext(); ) {
                ArchivedBlock block = remaining.next();
                verifyNextBlock(block);
                verified.add(block);
            }
        } finally {
            archive.appendAll(verified);
        }
    }

    /** Indexes the next range of blocks if the backup has all of it, and returns whether it did. */
    public boolean indexFullRange() {
        if (index == null || getHeight() - index.getHeight() < BackupIndex.RANGE_SIZE) {
            return false;
        }
        index.indexNextRange(archive);
        return true;
    }

    public void indexAllBlocks() {
        while (index != null && index.getHeight() < getHeight()) {
            index.indexNextRange(archive);
        }
    }

    private void verifyNextBlock(ArchivedBlock block) throws VerificationException {
        chain.verifyNextBlock(block);
        if (chain.getEpochEnds().size() > manifest.getKeyHistoryCount()) {
            manifest.addKeyHistory(block.getCertificate());
            writeManifest();
        }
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
            if (index != null) {
                index.close();
            }
        }
    }
}
