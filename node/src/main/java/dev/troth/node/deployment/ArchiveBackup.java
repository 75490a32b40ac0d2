package dev.troth.node.deployment;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.ChainVerifier;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.archive.HeightRange;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.NodeConfig;
import dev.troth.protocol.json.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an organization's block archive that holds only certified blocks in an unbroken chain from height 1. The
 * state is a function of those blocks, so nothing else is copied. An interrupted run leaves a valid, shorter backup.
 */
public final class ArchiveBackup implements Closeable {
    private static final String MANIFEST_FILE = "backup.json";

    /** Exists in a data directory only from the start of a restore until it succeeds, or the replica's first start. */
    private static final String RESTORE_STATE_DIRECTORY = "restore-state";
    /** Blocks hold other parties' prices and conditions. */
    private static final Set<PosixFilePermission> PRIVATE_DIRECTORY_MODE = PosixFilePermissions.fromString("rwx------");

    /** Executes an archive, which verifies the fields that no header covers. */
    public interface Replayer {
        /** Calls {@code onVerified} with each height that has passed, in order and on the calling thread. */
        void replayArchive(Federation federation, BlockArchive archive, Path stateDirectory, LongConsumer onVerified)
                throws IOException, VerificationException;
    }

    private final FileChannel lock;
    private final BlockArchive archive;
    private final @Nullable Path manifestFile;
    private final BackupManifest.Builder manifest;
    private KeyHistory keys;

    /** Null until this run has appended a block. */
    private @Nullable ByteString lastHeaderHash;

    private ArchiveBackup(
            Path directory,
            FileChannel lock,
            @Nullable Path manifestFile,
            BackupManifest.Builder manifest,
            Federation federation)
            throws VerificationException {
        this.lock = lock;
        this.manifestFile = manifestFile;
        this.manifest = manifest;
        this.keys = KeyHistory.verify(federation, manifest.getOrganizationId(), manifest.getKeyHistoryList());
        this.archive = BlockArchive.open(new LocalDisk(directory.resolve(BlockArchive.DIRECTORY_NAME)));
    }

    /** Opens the backup in {@code directory} for appending, or creates one there if it is new or empty. */
    public static ArchiveBackup open(Path directory, Federation federation, String organizationId)
            throws IOException, VerificationException {
        Path manifestFile = directory.resolve(MANIFEST_FILE);
        boolean isEmpty =
                ConfigFiles.createAndListDirectory(directory).stream().allMatch(ProcessEnvironment.LOCK_FILE::equals);
        if (!isEmpty && !Files.exists(manifestFile)) {
            throw ConfigFiles.createNotEmptyError(directory);
        }
        // Another run can change the manifest until this one has the lock.
        FileChannel lock = ProcessEnvironment.lockDirectory(directory.toAbsolutePath());
        Closeable opened = lock;
        try {
            if (!Files.exists(manifestFile)) {
                if (FileOwnership.isOwnedByProcess(directory)) {
                    Files.setPosixFilePermissions(directory, PRIVATE_DIRECTORY_MODE);
                }
                ConfigFiles.writePublic(
                        manifestFile,
                        BackupManifest.newBuilder()
                                .setFederationId(federation.getId())
                                .setOrganizationId(organizationId));
            }
            Files.createDirectories(
                    directory.resolve(BlockArchive.DIRECTORY_NAME),
                    PosixFilePermissions.asFileAttribute(PRIVATE_DIRECTORY_MODE));
            new LocalDisk(directory).syncDirectory();
            var backup = new ArchiveBackup(
                    directory, lock, manifestFile, readManifest(directory, federation, organizationId), federation);
            opened = backup;
            backup.checkLastBlock(directory);
            return backup;
        } catch (IOException | VerificationException | RuntimeException e) {
            opened.close();
            throw e;
        }
    }

    /** Copies a backup into the replica's new or empty data directory, verifying and executing each block. Returns their count. */
    public static long restore(Path directory, ReplicaDirectory replica, Replayer replayer)
            throws IOException, VerificationException {
        Path keyFile = replica.path().resolve(replica.readConfig().getTlsKeyFile());
        if (Files.exists(keyFile) && !Files.isReadable(keyFile)) {
            throw new DeploymentException("this user cannot read " + keyFile
                    + ", so the replica runs as another; restore as that user or as root");
        }
        NodeConfig config = replica.readConfig();
        Federation federation = Json.readFile(
                        replica.path().resolve(config.getFederationFile()), Federation.newBuilder())
                .build();
        BackupManifest.Builder manifest = readManifest(directory, federation, config.getOrganizationId());
        Path dataDirectory = replica.getDataDirectory();
        requireNoReplicaData(dataDirectory);
        try (var source = BlockArchive.openReadOnly(
                        LocalDisk.openReadOnly(directory.resolve(BlockArchive.DIRECTORY_NAME)));
                FileChannel _ = ProcessEnvironment.lockDirectory(dataDirectory.toAbsolutePath())) {
            // Another process can use the directory until this one has the lock.
            requireNoReplicaData(dataDirectory);
            Path archiveDirectory = dataDirectory.resolve(BlockArchive.DIRECTORY_NAME);
            deleteDirectory(archiveDirectory);
            deleteRestoreState(dataDirectory);
            Path stateDirectory = Files.createDirectory(dataDirectory.resolve(RESTORE_STATE_DIRECTORY));
            try (var target = BlockArchive.open(new LocalDisk(archiveDirectory))) {
                if (source.getHeight() > 0) {
                    checkOwner(
                            directory, Certificates.parseHeader(source.read(1).getCertificate()), manifest);
                    replayer.replayArchive(
                            federation, source, stateDirectory, height -> target.append(source.read(height)));
                }
                target.sync();
                checkHeight(source, manifest);
                deleteRestoreState(dataDirectory);
                return target.getHeight();
            } finally {
                transferToReplicaUser(dataDirectory, keyFile);
            }
        } catch (CorruptBlockException e) {
            throw createDamageError(e);
        } catch (VerificationException e) {
            if (e.getCause() instanceof CorruptBlockException cause) {
                throw createDamageError(cause);
            }
            throw e;
        }
    }

    /** That user owns the data directory or, if root does, the TLS key. */
    private static void transferToReplicaUser(Path dataDirectory, Path keyFile) throws IOException {
        Path template = FileOwnership.isOwnedByRoot(dataDirectory) && Files.exists(keyFile) ? keyFile : dataDirectory;
        if (FileOwnership.isRootProcess() && !FileOwnership.isOwnedByRoot(template)) {
            FileOwnership.transferTree(dataDirectory, template);
        }
    }

    /** Accepts an empty directory, or the files of an interrupted restore. */
    private static void requireNoReplicaData(Path dataDirectory) {
        Set<String> names = new HashSet<>(ConfigFiles.createAndListDirectory(dataDirectory));
        names.remove(ProcessEnvironment.LOCK_FILE);
        if (names.remove(RESTORE_STATE_DIRECTORY)) {
            names.remove(BlockArchive.DIRECTORY_NAME);
        }
        if (!names.isEmpty()) {
            throw ConfigFiles.createNotEmptyError(dataDirectory);
        }
    }

    /** The caller must hold the lock of {@code dataDirectory}. */
    static void deleteRestoreState(Path dataDirectory) {
        deleteDirectory(dataDirectory.resolve(RESTORE_STATE_DIRECTORY));
    }

    private static void deleteDirectory(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory);
            }
        } catch (IOException e) {
            throw new DeploymentException("cannot delete " + directory, e);
        }
    }

    private static DeploymentException createDamageError(CorruptBlockException cause) {
        return new DeploymentException(
                "the backup is damaged, and only the blocks before the damage were restored", cause);
    }

    /**
     * Throws {@link CorruptBlockException} if {@code archiveDirectory} belongs to a backup and has lost its last blocks.
     * An archive alone cannot distinguish that from a torn write. Throws {@link DeploymentException} if its blocks are
     * another organization's. The manifest is read first, because a running backup extends the archive before it.
     */
    public static BlockArchive openCompleteArchive(Path archiveDirectory, Supplier<BlockArchive> opener) {
        Path manifestFile = archiveDirectory.resolve("..").resolve(MANIFEST_FILE);
        if (!Files.exists(manifestFile)) {
            return opener.get();
        }
        BackupManifest.Builder manifest = Json.readFile(manifestFile, BackupManifest.newBuilder());
        BlockArchive archive = opener.get();
        checkHeight(archive, manifest);
        checkOwner(archiveDirectory, readLastHeader(archive), manifest);
        return archive;
    }

    private static BlockHeader readLastHeader(BlockArchive archive) {
        try {
            return Protobufs.parse(
                    BlockHeader.parser(),
                    archive.read(archive.getHeight()).getCertificate().getHeader(),
                    "the header");
        } catch (VerificationException _) {
            throw new CorruptBlockException(archive.getHeight());
        }
    }

    private static void checkOwner(Path directory, BlockHeader header, BackupManifest.Builder manifest) {
        if (!header.getFederationId().equals(manifest.getFederationId())
                || !header.getOrganizationId().equals(manifest.getOrganizationId())) {
            throw new DeploymentException("%s holds blocks of %s in federation %s, but %s names %s in %s"
                    .formatted(
                            directory,
                            header.getOrganizationId(),
                            header.getFederationId(),
                            MANIFEST_FILE,
                            manifest.getOrganizationId(),
                            manifest.getFederationId()));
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

    /** Returns the first run of blocks that are known to be lost, or null. Repair them before appending. */
    public @Nullable HeightRange findDamagedRange() {
        return archive.findDamagedRange(1);
    }

    /** Durably replaces lost blocks from {@code firstHeight}, after verifying them as {@link #append} does. */
    public void repairBlocks(long firstHeight, List<ArchivedBlock> blocks) throws VerificationException {
        ByteString previousHash = readHeaderHash(firstHeight - 1);
        for (int index = 0; index < blocks.size(); index++) {
            previousHash = acceptBlock(blocks.get(index), firstHeight + index, previousHash);
        }
        archive.verifyLinks(firstHeight, blocks);
        archive.repairAll(firstHeight, blocks);
    }

    /** Appends the next block after verifying its certificate, its content and its link to the previous block. */
    public void append(ArchivedBlock block) throws VerificationException {
        appendAll(List.of(block));
    }

    /** As {@link #append}, and small blocks share records. It appends none if one is invalid. */
    public void appendAll(List<ArchivedBlock> blocks) throws VerificationException {
        ByteString headerHash = lastHeaderHash == null ? readHeaderHash(getHeight()) : lastHeaderHash;
        for (int index = 0; index < blocks.size(); index++) {
            headerHash = acceptBlock(blocks.get(index), getHeight() + 1 + index, headerHash);
        }
        archive.appendAll(blocks);
        lastHeaderHash = headerHash;
    }

    /** Makes the appended blocks durable, then records their height in the manifest. */
    public void sync() {
        archive.sync();
        if (getHeight() > manifest.getHeight()) {
            manifest.setHeight(getHeight());
            writeManifest();
        }
    }

    /** Finds the extent of any known damage, and compares the last block with the manifest. */
    private void checkLastBlock(Path directory) throws VerificationException {
        if (getHeight() == 0) {
            return;
        }
        archive.verifyBlocks(new HeightRange(getHeight(), getHeight()), Long.MAX_VALUE);
        while (archive.verifySuspectBlocks(Long.MAX_VALUE)) {
            // Each call verifies at most one segment.
        }
        if (archive.isDamaged(getHeight())) {
            return;
        }
        BlockHeader lastHeader = readLastHeader(archive);
        checkOwner(directory, lastHeader, manifest);
        // A manifest that release 0.2.0 or earlier wrote can lack certificates.
        long endedEpochCount = lastHeader.getKeyEpoch() + (lastHeader.hasNextKeySet() ? 1 : 0);
        for (long height = 1; height <= getHeight() && manifest.getKeyHistoryCount() < endedEpochCount; height++) {
            if (!archive.isDamaged(height)) {
                Certificate certificate = archive.read(height).getCertificate();
                extendKeyHistory(certificate, keys.verifyCertificate(certificate));
            }
        }
    }

    private ByteString readHeaderHash(long height) {
        return height == 0
                ? Hashes.ZERO
                : Hashes.hashHeader(archive.read(height).getCertificate().getHeader());
    }

    /** Verifies {@code block}, records the key epoch that it ends, and returns its header's hash. */
    private ByteString acceptBlock(ArchivedBlock block, long height, ByteString previousHash)
            throws VerificationException {
        BlockHeader header = ChainVerifier.verifyBlock(keys, block, height, previousHash);
        extendKeyHistory(block.getCertificate(), header);
        return Hashes.hashHeader(block.getCertificate().getHeader());
    }

    private void extendKeyHistory(Certificate certificate, BlockHeader header) throws VerificationException {
        if (header.hasNextKeySet() && header.getKeyEpoch() == manifest.getKeyHistoryCount()) {
            keys = keys.append(certificate);
            manifest.addKeyHistory(certificate);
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
