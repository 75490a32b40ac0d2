package dev.troth.ledger.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
    @TempDir
    Path directory;

    @Test
    void readsAnyRangeWithoutThePageCache() throws IOException {
        Random random = new Random(1);
        byte[] bytes = new byte[700_001];
        random.nextBytes(bytes);
        Files.write(directory.resolve("file"), bytes);

        try (DiskFile file = new LocalDisk(directory).openUncached("file")) {
            assertThat(file.getSize()).isEqualTo(bytes.length);
            for (int index = 0; index < 100; index++) {
                int position = random.nextInt(bytes.length);
                ByteBuffer destination = ByteBuffer.allocate(random.nextInt(1 << random.nextInt(20)));
                int expectedSize = Math.min(destination.capacity(), bytes.length - position);

                assertThat(file.read(position, destination)).isEqualTo(expectedSize);
                assertThat(destination.flip()).isEqualTo(ByteBuffer.wrap(bytes, position, expectedSize));
            }
            assertThat(file.read(bytes.length, ByteBuffer.allocate(1))).isZero();
            assertThat(file.read(2L * bytes.length, ByteBuffer.allocate(1))).isZero();
        }
    }

    @Test
    void closedUncachedFilesLeaveNoDirectMemoryBehind() throws IOException {
        Files.write(directory.resolve("file"), new byte[] {1});
        BufferPoolMXBean directPool = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        long initialCount = directPool.getCount();
        // The references stand for a garbage collector that does not run.
        List<DiskFile> closedFiles = new ArrayList<>();

        for (int index = 0; index < 200; index++) {
            try (DiskFile file = new LocalDisk(directory).openUncached("file")) {
                assertThat(file.read(0, ByteBuffer.allocate(2))).isOne();
                closedFiles.add(file);
            }
        }

        assertThat(directPool.getCount() - initialCount).isLessThan(20);
        assertThatThrownBy(() -> closedFiles.getFirst().read(0, ByteBuffer.allocate(1)))
                .hasCauseInstanceOf(ClosedChannelException.class);
    }

    @Test
    void anUncachedOpenCreatesNoFile() {
        assertThatThrownBy(() -> new LocalDisk(directory).openUncached("file"))
                .hasCauseInstanceOf(NoSuchFileException.class);
        assertThat(directory).isEmptyDirectory();
    }
}
