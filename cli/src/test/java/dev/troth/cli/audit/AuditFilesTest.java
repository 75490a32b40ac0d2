package dev.troth.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
    @Test
    void prefersACompleteArchiveToALongerOneWithSkippedBlocks(@TempDir Path first, @TempDir Path second) {
        BlockArchive complete = createArchive(first, /* height= */ 1);
        BlockArchive skipping = createArchive(second, /* height= */ 5);

        assertThat(skipping.getHeight()).isGreaterThan(complete.getHeight());
        assertThat(AuditFiles.ARCHIVE_PREFERENCE.compare(complete, skipping)).isPositive();
    }

    /** Returns an archive that has skipped every block before {@code height}. */
    private static BlockArchive createArchive(Path directory, long height) {
        try (BlockArchive writer = BlockArchive.open(new LocalDisk(directory))) {
            writer.skipTo(height - 1);
            writer.append(
                    AuditFiles.openArchive(AuditCommandTest.getArchive("a")).read(height));
            writer.sync();
        }
        return BlockArchive.openReadOnly(LocalDisk.openReadOnly(directory));
    }
}
