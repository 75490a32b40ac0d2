package dev.troth.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.store.EncodedRow;
import dev.troth.node.runtime.RecoverableCorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksStateStoreTest {
    @TempDir
    Path directory;

    @Test
    void keepsWritesAndDeletionsAcrossReopening() {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("b", "2"), createRow("a", "1"), createRow("empty", "")));
            store.write(List.of(new EncodedRow(encode("b"), null), createRow("a", "3")));
        }
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.getAll(List.of(encode("b"), encode("empty"), encode("a"), encode("absent"))))
                    .containsExactly(null, encode(""), encode("3"), null);
            assertThat(store.getAll(List.of())).isEmpty();
        }
    }

    @Test
    void scansHalfOpenRangeInUnsignedOrder() {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("a", "1"), createRow("b", "2"), createRow("é", "3"), createRow("ü", "4")));
            assertThat(store.scan(encode("b"), encode("ü"), 10))
                    .extracting(EncodedRow::value)
                    .containsExactly(encode("2"), encode("3"));
            assertThat(store.scan(encode("a"), encode("ü"), 1)).hasSize(1);
        }
    }

    @Test
    void refusesReadsAfterClosing() {
        var store = new RocksStateStore(directory);
        store.close();
        assertThatThrownBy(() -> store.get(encode("a"))).hasMessageContaining("is closed");
    }

    @Test
    void discardsACorruptDatabaseOnlyOnceADay() throws IOException {
        writeCorruptTable();
        try (var store = new RocksStateStore(directory)) {
            assertThatThrownBy(() -> store.get(encode("a")))
                    .isInstanceOf(RecoverableCorruptionException.class)
                    .isSameAs(store.getCorruption());
        }
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(encode("a"))).isNull();
        }

        writeCorruptTable();
        try (var store = new RocksStateStore(directory)) {
            assertThatThrownBy(() -> store.get(encode("a")))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("second time in 24 hours");
        }
    }

    @Test
    void verifiesTableFilesWithoutDiscardingTheDatabase() throws IOException {
        writeCorruptTable();
        try (var store = new RocksStateStore(directory)) {
            var files = new TableFiles(store);
            String damagedName = files.listFileNames().getFirst();
            assertThatThrownBy(() -> files.verifyFile(damagedName)).hasMessageContaining("checksum mismatch");
            assertThat(store.getCorruption()).isNull();

            store.clear();
            assertThat(files.verifyFile(damagedName)).isZero();
            store.write(List.of(createRow("a", "1")));
        }
        try (var store = new RocksStateStore(directory)) {
            var files = new TableFiles(store);
            assertThat(files.verifyFile(files.listFileNames().getFirst())).isEqualTo(Files.size(findFile("*.sst")));
        }
    }

    @Test
    void detectsALostWriteBeforeAnIntactOne() throws IOException, InterruptedException {
        long manifestSize;
        try (var store = new RocksStateStore(directory)) {
            manifestSize = Files.size(findFile("MANIFEST-*"));
            Path firstLog = findFile("*.log");
            // The first write fills the memtable, so the second starts a flush and a new write-ahead log.
            store.write(List.of(createRow("a", "1"), new EncodedRow(encode("padding"), new byte[33 << 20])));
            store.write(List.of(createRow("b", "2")));
            while (Files.exists(firstLog)) {
                Thread.sleep(10);
            }
        }
        try (var manifest = FileChannel.open(findFile("MANIFEST-*"), StandardOpenOption.WRITE)) {
            manifest.truncate(manifestSize + 10);
        }

        assertThatThrownBy(() -> new RocksStateStore(directory).close())
                .isInstanceOf(RecoverableCorruptionException.class)
                .hasMessageContaining("has 1 of its 2 write batches");
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(encode("b"))).isNull();
        }
    }

    @Test
    void acceptsTheLossOfTheLastWrite() throws IOException {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("a", "1")));
            store.write(List.of(createRow("b", "2")));
        }
        try (var log = FileChannel.open(findFile("*.log"), StandardOpenOption.WRITE)) {
            log.truncate(log.size() - 1);
        }
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("c", "3")));
        }
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.getAll(List.of(encode("a"), encode("b"), encode("c"))))
                    .containsExactly(encode("1"), null, encode("3"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST-*", "CURRENT", "*.sst"})
    void discardsADatabaseWithAMissingFile(String glob) throws IOException {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("a", "1")));
        }
        new RocksStateStore(directory).close();
        Files.delete(findFile(glob));

        assertThatThrownBy(() -> new RocksStateStore(directory).close())
                .isInstanceOf(RecoverableCorruptionException.class);
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(encode("a"))).isNull();
        }
    }

    @Test
    void keepsADatabaseThatIsOnlyLocked() {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("a", "1")));
            assertThatThrownBy(() -> new RocksStateStore(directory).close()).isInstanceOf(UncheckedIOException.class);
        }
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(encode("a"))).isEqualTo(encode("1"));
        }
    }

    /** After a failed sync these two files may be complete in the page cache only, so the next process must not rely on them. */
    @Test
    void replacesItsLogAndManifestWhenItOpens() throws IOException {
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(createRow("a", "1")));
        }
        List<Path> appendedFiles = List.of(findFile("*.log"), findFile("MANIFEST-*"));

        new RocksStateStore(directory).close();

        assertThat(appendedFiles).noneMatch(Files::exists);
        try (var store = new RocksStateStore(directory)) {
            assertThat(store.get(encode("a"))).isEqualTo(encode("1"));
        }
    }

    private Path findFile(String glob) throws IOException {
        try (var files = Files.newDirectoryStream(directory, glob)) {
            return files.iterator().next();
        }
    }

    private void writeCorruptTable() throws IOException {
        // Each row fills a block. Opening reads the first block, so only the second is corrupted.
        byte[] value = new byte[64 << 10];
        new Random(1).nextBytes(value);
        try (var store = new RocksStateStore(directory)) {
            store.write(List.of(new EncodedRow(encode("A"), value), new EncodedRow(encode("a"), value)));
        }
        // Opening flushes the write-ahead log to a table file.
        new RocksStateStore(directory).close();
        try (var tables = Files.newDirectoryStream(directory, "*.sst")) {
            for (Path table : tables) {
                byte[] bytes = Files.readAllBytes(table);
                bytes[bytes.length * 3 / 4] ^= 1;
                Files.write(table, bytes);
            }
        }
    }

    private static EncodedRow createRow(String key, String value) {
        return new EncodedRow(encode(key), encode(value));
    }

    private static byte[] encode(String text) {
        return text.getBytes(UTF_8);
    }
}
