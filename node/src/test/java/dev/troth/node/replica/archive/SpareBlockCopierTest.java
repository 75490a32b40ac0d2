package dev.troth.node.replica.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.SpareBlocks;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.MemberStatus;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpareBlockCopierTest {
    private static final MemberStatus SILENT_MEMBER =
            MemberStatus.newBuilder().setCertifiedHeight(1).build();

    private Path spareDirectory;
    private BlockArchive archive;
    private SpareBlockCopier copier;
    private long certifiedHeight = 1;
    private long usableBytes = 100L << 30;

    @BeforeEach
    void startCopier(@TempDir Path dataDirectory) {
        spareDirectory = dataDirectory.resolve(SpareBlocks.DIRECTORY_NAME);
        archive = BlockArchive.open(new LocalDisk(dataDirectory.resolve(BlockArchive.DIRECTORY_NAME)));
        restartCopier();
    }

    private void restartCopier() {
        copier = new SpareBlockCopier(
                this::openDisk,
                () -> certifiedHeight,
                SpareBlockCopierTest::createBlock,
                new ArchiveRepair(archive, null, null),
                () -> List.of(SILENT_MEMBER),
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

        var spares = new SpareBlocks(new LocalDisk(spareDirectory));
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
    @ValueSource(longs = {100L << 30, 3L << 30, 1 << 20})
    void keepsAndAddsCopiesOfMissedBlocksHoweverLittleSpaceIsFree(long remainingBytes) throws IOException {
        certifiedHeight = 19_999;
        for (int tickCount = 0; tickCount < 20; tickCount++) {
            copier.onTick();
        }
        Path oldestFile = spareDirectory.resolve(openDisk().listFiles().getFirst());
        // A sparse file, which takes no space.
        try (var file = new RandomAccessFile(oldestFile.toFile(), "rw")) {
            file.setLength(2L << 30);
        }
        certifiedHeight = 20_000;
        usableBytes = remainingBytes;
        restartCopier();
        copier.onTick();

        assertThat(new SpareBlocks(openDisk())
                        .readBlocks(height -> height == 2 || height == 20_000, Long.MAX_VALUE)
                        .values())
                .containsExactly(createBlock(2), createBlock(20_000));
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
