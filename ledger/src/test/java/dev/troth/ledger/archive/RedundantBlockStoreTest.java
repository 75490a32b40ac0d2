package dev.troth.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.ArchivedBlock;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RedundantBlockStoreTest {
    private final TestOrganization organization = new TestOrganization("a", 3);
    private final List<ArchivedBlock> blocks = IntStream.rangeClosed(1, 9)
            .mapToObj(height -> organization.send("b", "round-" + height))
            .toList();

    @TempDir
    Path directory;

    @Test
    void continuesAfterARestartFromWhatIsKnownToBeSynced() {
        RedundantBlockStore spares = new RedundantBlockStore(new LocalDisk(directory));
        spares.appendAll(3, blocks.subList(2, 4));
        spares.appendAll(5, blocks.subList(4, 6));

        spares = new RedundantBlockStore(new LocalDisk(directory));
        assertThat(spares.getLastHeight()).isEqualTo(4);
        spares.appendAll(5, blocks.subList(4, 9));

        assertThat(spares.readBlocks(_ -> true, Long.MAX_VALUE).values())
                .containsExactlyElementsOf(blocks.subList(2, 9));
        assertThat(spares.readBlocks(height -> height > 6, 1)).containsOnlyKeys(7L);
    }

    @Test
    void discardsAFileOnlyWithItsLastBlock() {
        RedundantBlockStore spares = new RedundantBlockStore(new LocalDisk(directory));
        spares.appendAll(1, blocks.subList(0, 2));
        spares.appendAll(5, blocks.subList(4, 7));

        spares.discardUntil(6);
        assertThat(spares.readBlocks(_ -> true, Long.MAX_VALUE)).containsOnlyKeys(5L, 6L, 7L);
        spares.discardUntil(7);
        assertThat(directory).isEmptyDirectory();
        spares.appendAll(8, blocks.subList(7, 8));
        assertThat(spares.readBlocks(_ -> true, Long.MAX_VALUE)).containsOnlyKeys(8L);
    }
}
