package dev.troth.node.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.RedundantBlockStore;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.replication.LogStatus;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.ReplicaRole;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpareBlockCopierTest {
    private static final MemberStatus SILENT_MEMBER =
            MemberStatus.newBuilder().setCertifiedHeight(1).build();

    private final Queue<Runnable> archiveTasks = new ArrayDeque<>();
    private Path spareDirectory;
    private BlockArchive archive;
    private SpareBlockCopier copier;
    private long certifiedHeight = 1;
    private long usableBytes = 100L << 30;
    private MemberStatus member = SILENT_MEMBER;
    private long discardedHeight;
    private long retainedHeight;

    @BeforeEach
    void startCopier(@TempDir Path dataDirectory) {
        spareDirectory = dataDirectory.resolve(RedundantBlockStore.DIRECTORY_NAME);
        archive = BlockArchive.open(new LocalDisk(dataDirectory.resolve(BlockArchive.DIRECTORY_NAME)));
        restartCopier();
    }

    private void restartCopier() {
        copier = new SpareBlockCopier(
                this::openDisk,
                () -> certifiedHeight,
                height -> archive.isDamaged(height) ? null : createBlock(height),
                new ArchiveRepair(
                        archive,
                        Reflection.newProxy(SerialExecutor.class, (_, _, arguments) -> {
                            archiveTasks.add((Runnable) arguments[0]);
                            return null;
                        }),
                        null),
                createLog(),
                () -> List.of(member),
                () -> true);
        copier.onTick();
    }

    @AfterEach
    void closeArchive() {
        archive.close();
    }

    @Test
    void recreatesADeletedDirectoryAtTheNextTick() throws IOException {
        Files.delete(spareDirectory);
        certifiedHeight = 3;

        copier.onTick();
        assertThat(spareDirectory).doesNotExist();
        copier.onTick();

        var spares = new RedundantBlockStore(new LocalDisk(spareDirectory));
        assertThat(spares.readBlocks(_ -> true, Long.MAX_VALUE).values())
                .containsExactly(createBlock(2), createBlock(3));
    }

    @Test
    void propagatesOtherIoErrors() throws IOException {
        Files.delete(spareDirectory);
        Files.createFile(spareDirectory);
        certifiedHeight = 3;

        assertThatThrownBy(copier::onTick).isInstanceOf(UncheckedIOException.class);
    }

    /** The silent member lacks every block from height 2. */
    @ParameterizedTest
    @ValueSource(longs = {100L << 30, 3L << 30})
    void keepsAndAddsCopiesWhileTheyAreSmallerThanTheFreeSpace(long remainingBytes) throws IOException {
        certifiedHeight = 19_999;
        runTicks();
        Path oldestFile = spareDirectory.resolve(openDisk().listFiles().getFirst());
        // A sparse file, which takes no space.
        try (var file = new RandomAccessFile(oldestFile.toFile(), "rw")) {
            file.setLength(2L << 30);
        }
        certifiedHeight = 20_000;
        usableBytes = remainingBytes;
        restartCopier();
        copier.onTick();

        assertThat(new RedundantBlockStore(openDisk())
                        .readBlocks(height -> height == 2 || height == 20_000, Long.MAX_VALUE)
                        .values())
                .containsExactly(createBlock(2), createBlock(20_000));
    }

    @Test
    void addsNoCopiesBeyondTheFreeSpaceAndResumesWhenThereIsMore() {
        usableBytes = 1 << 10;
        certifiedHeight = 1_000;
        runTicks();
        assertThat(copier.getSizeBytes()).isZero();

        usableBytes = 1 << 30;
        runTicks();
        assertThat(listCopiedHeights()).hasSize(999);
    }

    @Test
    void deletesCopiesForSpaceOnlyAfterTheArchiveHasReturnedTheirBlocks() {
        archiveAndCopyBlocks(5);
        usableBytes = 1 << 10;
        runTicks();
        assertThat(listCopiedHeights()).containsExactly(2L, 3L, 4L, 5L);

        runArchiveTasks();
        runTicks();
        assertThat(copier.getSizeBytes()).isZero();
    }

    @Test
    void keepsTheOnlyIntactCopyHoweverLittleSpaceIsFree() throws IOException {
        archiveAndCopyBlocks(5);
        Path archiveDirectory = spareDirectory.resolveSibling(BlockArchive.DIRECTORY_NAME);
        Path segment = archiveDirectory.resolve(new LocalDisk(archiveDirectory)
                .listFiles().stream()
                        .filter(name -> name.endsWith(".log"))
                        .findFirst()
                        .orElseThrow());
        byte[] content = Files.readAllBytes(segment);
        content[content.length / 2] ^= 1;
        Files.write(segment, content);
        usableBytes = 1 << 10;

        runTicks();
        runArchiveTasks();
        runTicks();

        assertThat(archive.getDamagedCount()).isPositive();
        assertThat(listCopiedHeights()).containsExactly(2L, 3L, 4L, 5L);
    }

    @Test
    void keepsAndAddsCopiesUntilTheMemberIsComplete() {
        certifiedHeight = 3;
        runTicks();
        certifiedHeight = 4;
        member = createMember(/* isReporting= */ true, /* isIncomplete= */ true);
        runTicks();
        assertThat(listCopiedHeights()).containsExactly(2L, 3L, 4L);

        member = createMember(/* isReporting= */ true, /* isIncomplete= */ false);
        runTicks();
        assertThat(listCopiedHeights()).isEmpty();
    }

    @Test
    void copiesTheBlocksThatAMemberHadCertifiedAndNotArchivedBeforeItsCrash() {
        certifiedHeight = 4;
        member = createMember(/* isReporting= */ false, /* isIncomplete= */ false).toBuilder()
                .setArchivedHeight(2)
                .build();
        runTicks();

        assertThat(listCopiedHeights()).containsExactly(3L, 4L);
    }

    @Test
    void keepsCopiesIfTheMemberStopsReportingJustAfterItHasTheBlocks() {
        certifiedHeight = 3;
        runTicks();
        member = createMember(/* isReporting= */ false, /* isIncomplete= */ false);
        runTicks();

        assertThat(listCopiedHeights()).containsExactly(2L, 3L);
    }

    @Test
    void copiesTheBlocksThatOnlyTheLogHadKeptBeforeARestart() {
        member = MemberStatus.getDefaultInstance();
        certifiedHeight = 5;
        discardedHeight = 3;
        restartCopier();

        assertThat(listCopiedHeights()).containsExactly(4L, 5L);
    }

    @Test
    void theLogRetainsADamagedBlockAndLaterBlocksAreCopiedOnceItCannot() {
        certifiedHeight = 5;
        archive.appendAll(LongStream.rangeClosed(1, 5)
                .mapToObj(SpareBlockCopierTest::createBlock)
                .toList());
        archive.reportDamage(3);
        runTicks();
        assertThat(retainedHeight).isEqualTo(3);

        discardedHeight = 3;
        runTicks();
        assertThat(listCopiedHeights()).containsExactly(2L, 4L, 5L);
        assertThat(retainedHeight).isEqualTo(6);
    }

    private MemberStatus createMember(boolean isReporting, boolean isIncomplete) {
        return MemberStatus.newBuilder()
                .setCertifiedHeight(certifiedHeight)
                .setReporting(isReporting)
                .setIncomplete(isIncomplete)
                .build();
    }

    private void archiveAndCopyBlocks(long lastHeight) {
        certifiedHeight = lastHeight;
        LongStream.rangeClosed(1, lastHeight).forEach(height -> archive.append(createBlock(height)));
        archive.sync();
        runTicks();
    }

    private void runArchiveTasks() {
        while (!archiveTasks.isEmpty()) {
            archiveTasks.remove().run();
        }
    }

    private void runTicks() {
        for (int tickCount = 0; tickCount < 20; tickCount++) {
            copier.onTick();
        }
    }

    private Set<Long> listCopiedHeights() {
        return new RedundantBlockStore(openDisk())
                .readBlocks(_ -> true, Long.MAX_VALUE)
                .keySet();
    }

    private ReplicatedLog createLog() {
        return Reflection.newProxy(ReplicatedLog.class, (_, method, arguments) -> switch (method.getName()) {
            case "getStatus" ->
                new LogStatus(ReplicaRole.REPLICA_ROLE_FOLLOWER, 1, null, certifiedHeight, "", List.of());
            case "getDiscardedHeight" -> discardedHeight;
            case "setRetainedHeight" -> {
                retainedHeight = (Long) arguments[0];
                yield null;
            }
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private Disk openDisk() {
        Disk disk = new LocalDisk(spareDirectory);
        return Reflection.newProxy(Disk.class, (_, method, arguments) -> {
            try {
                return method.getName().equals("getUsableBytes") ? usableBytes : method.invoke(disk, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private static ArchivedBlock createBlock(long height) {
        BlockHeader header = BlockHeader.newBuilder().setHeight(height).build();
        return ArchivedBlock.newBuilder()
                .setCertificate(Certificate.newBuilder().setHeader(header.toByteString()))
                .build();
    }
}
