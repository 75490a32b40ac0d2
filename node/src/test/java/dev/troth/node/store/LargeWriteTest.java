package dev.troth.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeWriteTest {
    private static final int ROW_COUNT = 20;
    private static final int ROW_BYTES = 4 << 20;
    private static final byte[] SOURCE_KEY = {2};
    private static final byte[] PACKED_KEY = {0x30, 1};

    @Test
    void storesLazyRowsAtomicallyWithoutTheWriteAheadLog(@TempDir Path directory) throws IOException {
        byte[] pack = new byte[Packs.computeEntrySize(PACKED_KEY, 1)];
        Packs.writeEntry(pack, 0, PACKED_KEY, new byte[] {9}, 1);
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(new EncodedRow(SOURCE_KEY, new byte[] {7}), new EncodedRow(createKey(0), new byte[1])));
            List<EncodedRow> rows =
                    new ArrayList<>(List.of(new EncodedRow(SOURCE_KEY, null), new EncodedRow(PACKED_KEY, pack)));
            for (int index = ROW_COUNT - 1; index >= 0; index--) {
                rows.add(
                        EncodedRow.createLazy(createKey(index), () -> Arrays.copyOf(store.get(SOURCE_KEY), ROW_BYTES)));
            }

            store.write(rows);

            try (Stream<Path> files = Files.list(directory)) {
                assertThat(files.mapToLong(file -> file.toFile().length()).sum())
                        .as("bytes on disk, where only a table file is compressed")
                        .isLessThan(ROW_BYTES);
            }
            store.write(List.of(new EncodedRow(createKey(1), new byte[] {8})));
        }
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(SOURCE_KEY)).isNull();
            assertThat(store.get(PACKED_KEY)).containsExactly(9);
            assertThat(store.get(createKey(0))).hasSize(ROW_BYTES).startsWith(7);
            assertThat(store.get(createKey(1))).containsExactly(8);
            assertThat(store.get(createKey(ROW_COUNT - 1))).hasSize(ROW_BYTES).startsWith(7);
        }
    }

    private static byte[] createKey(int index) {
        return new byte[] {3, (byte) index};
    }
}
