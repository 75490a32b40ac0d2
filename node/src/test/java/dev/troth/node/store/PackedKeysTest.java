package dev.troth.node.store;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.state.Table;
import dev.troth.core.state.WriteOnceIndex;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateStore;
import dev.troth.proto.DecidedRoundRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedKeysTest {
    private static final int PAGE_BYTES = 4_096;
    private static final int DURABLE_COUNT = RunWriter.MIN_DURABLE_ENTRY_COUNT;

    @TempDir
    Path directory;

    @Test
    void findsExactlyTheWrittenKeysDuringMergesAndAfterReopening() {
        Random random = new Random(1);
        int keyCount = 0;
        for (int startIndex = 0; startIndex < 4; startIndex++) {
            try (var store = new RocksStateStore(directory)) {
                assertHoldsKeys(store, keyCount);
                for (int writeIndex = 0; writeIndex < 12; writeIndex++) {
                    int addedCount = 1 + random.nextInt(1 << random.nextInt(17));
                    writeKeys(store, keyCount, keyCount + addedCount);
                    keyCount += addedCount;
                    assertHoldsKeys(store, keyCount);
                }
            }
        }
        assertThat(keyCount).isGreaterThan(DURABLE_COUNT);
    }

    @Test
    void visitsEachEntryOnceAndNoneOfTheStoresOwnKeys() {
        List<String> ids = new ArrayList<>();
        try (var store = new RocksStateStore(directory)) {
            writeKeys(store, 0, 1_500);
            writeKeys(store, 1_500, 2_000);
            for (long packNumber = 0; packNumber < store.getPackCount(); packNumber++) {
                Packs.visitEntries(store.readPack(packNumber), entry -> ids.add(Table.getId(entry.key())));
            }
        }

        assertThat(ids)
                .isEqualTo(IntStream.range(0, 2_000)
                        .mapToObj(number -> "key-" + number)
                        .toList());
    }

    @Test
    void keepsTheNumberOfFilesLogarithmic() throws Exception {
        try (var store = new RocksStateStore(directory)) {
            for (int index = 0; index < 81; index++) {
                writeKeys(store, index, index + 1);
            }
            waitUntil(() -> RunFile.listFiles(directory).size() <= 4);
        }
    }

    @Test
    void rebuildsMissingFile() throws IOException {
        Files.delete(createDurableRun(directory));
        assertReopensWithKeys();
    }

    @Test
    void rebuildsTruncatedFile() throws IOException {
        try (var channel = FileChannel.open(createDurableRun(directory), WRITE)) {
            channel.truncate(channel.size() / 2);
        }
        assertReopensWithKeys();
    }

    @Test
    void rebuildsFileOfAnotherStore(@TempDir Path otherDirectory) throws IOException {
        Files.write(createDurableRun(directory), Files.readAllBytes(createDurableRun(otherDirectory)));
        assertReopensWithKeys();
    }

    @Test
    void opensAfterACrashThatLeftAMergedFileBesideItsInput() throws Exception {
        Path input = createDurableRun(directory);
        byte[] inputBytes = Files.readAllBytes(input);
        try (var store = new RocksStateStore(directory)) {
            writeKeys(store, DURABLE_COUNT, 2 * DURABLE_COUNT);
            waitUntil(() -> RunFile.listFiles(directory).size() == 1);
        }
        Files.write(input, inputBytes);

        try (var store = new RocksStateStore(directory)) {
            assertHoldsKeys(store, 2 * DURABLE_COUNT);
        }
        assertThat(input).doesNotExist();
    }

    @Test
    void discardsAFileThatIsAheadOfARolledBackDatabase(@TempDir Path snapshot) throws Exception {
        createDurableRun(directory);
        try (var files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Files.copy(file, snapshot.resolve(file.getFileName()));
            }
        }
        try (var store = new RocksStateStore(directory)) {
            writeKeys(store, DURABLE_COUNT, 2 * DURABLE_COUNT);
            waitUntil(() -> RunFile.listFiles(directory).size() == 1);
        }
        Path laterFile = RunFile.listFiles(directory).getFirst().getPath();
        Files.copy(laterFile, snapshot.resolve(laterFile.getFileName()));

        try (var store = new RocksStateStore(snapshot)) {
            assertHoldsKeys(store, DURABLE_COUNT);
        }
    }

    @Test
    void rebuildsFileWithZeroedPageDuringALookup() throws IOException {
        try (var channel = FileChannel.open(createDurableRun(directory), WRITE)) {
            channel.write(ByteBuffer.allocate(PAGE_BYTES), PAGE_BYTES);
        }
        try (var store = new RocksStateStore(directory)) {
            IntStream.range(0, 4).parallel().forEach(_ -> assertHoldsKeys(store, DURABLE_COUNT));
        }
        assertReopensWithKeys();
    }

    @Test
    void findsASingleKeyInAPageThatWasDamagedAfterItsLastLookup() throws IOException {
        Path file = createDurableRun(directory);
        try (var store = new RocksStateStore(directory);
                var channel = FileChannel.open(file, WRITE)) {
            assertHoldsKeys(store, DURABLE_COUNT);
            channel.write(ByteBuffer.allocate((int) channel.size()), 0);

            assertThat(store.get(Table.DECIDED_ROUND.getKey("key-1"))).isNotNull();
        }
    }

    @Test
    void findsABatchOfKeysInPagesThatWereDamagedAfterTheirLastLookup() throws IOException {
        Path file = createDurableRun(directory);
        try (var store = new RocksStateStore(directory);
                var channel = FileChannel.open(file, WRITE)) {
            assertHoldsKeys(store, DURABLE_COUNT);
            channel.write(ByteBuffer.allocate((int) channel.size()), 0);

            assertHoldsKeys(store, DURABLE_COUNT);
        }
    }

    /** Repeats the fault, so that it also occurs in compiled code. */
    @Test
    void rebuildsAFileThatIsTruncatedWhileItIsMapped() throws IOException {
        Path file = createDurableRun(directory);
        try (var store = new RocksStateStore(directory)) {
            for (int attempt = 0; attempt < 40; attempt++) {
                try (var channel = FileChannel.open(file, WRITE)) {
                    channel.truncate((long) attempt * PAGE_BYTES);
                }
                assertHoldsKeys(store, DURABLE_COUNT);
            }
        }
        assertReopensWithKeys();
    }

    @Test
    void detectsEveryFlippedBitOfALine() {
        long[] line = {0, 0x1234_5678_9ABC_DEF0L, 0, 0, 7, 0, 0};
        long checksum = RunFile.computeChecksum(line, 1, 2);
        for (int bit = 0; bit < line.length * Long.SIZE; bit++) {
            long[] damaged = line.clone();
            damaged[bit / Long.SIZE] ^= 1L << (bit % Long.SIZE);
            assertThat(RunFile.computeChecksum(damaged, 1, 2)).isNotEqualTo(checksum);
        }
        assertThat(RunFile.computeChecksum(line, 1, 3)).isNotEqualTo(checksum);
    }

    @Test
    void neverMergesAPageThatWasDamagedAfterItsLastLookup() throws Exception {
        Path file = createDurableRun(directory);
        try (var store = new RocksStateStore(directory);
                var channel = FileChannel.open(file, READ, WRITE)) {
            assertHoldsKeys(store, DURABLE_COUNT);
            // Flips one bit of the fingerprint in each occupied slot.
            byte[] page = new byte[PAGE_BYTES];
            channel.read(ByteBuffer.wrap(page), PAGE_BYTES);
            for (int offset = 0; offset < page.length; offset += Long.BYTES) {
                if (page[offset + 4] != 0) {
                    page[offset + 3] ^= 1;
                }
            }
            channel.write(ByteBuffer.wrap(page), PAGE_BYTES);

            writeKeys(store, 2 * DURABLE_COUNT, 3 * DURABLE_COUNT);
            waitUntil(() -> !Files.exists(file)
                    && RunFile.listFiles(directory).stream().allMatch(run -> run.entryCount() > DURABLE_COUNT));
            assertHoldsKeys(store, DURABLE_COUNT);
            writeKeys(store, 3 * DURABLE_COUNT, 3 * DURABLE_COUNT + 1);
        }
        assertReopensWithKeys();
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + 30_000_000_000L;
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("nanoseconds past the timeout")
                    .isNegative();
            Thread.sleep(10);
        }
    }

    private void assertReopensWithKeys() {
        try (var store = new RocksStateStore(directory)) {
            assertHoldsKeys(store, DURABLE_COUNT);
        }
    }

    private static Path createDurableRun(Path storeDirectory) throws IOException {
        try (var store = new RocksStateStore(storeDirectory)) {
            writeKeys(store, 0, DURABLE_COUNT);
        }
        RunFile file = RunFile.listFiles(storeDirectory).getFirst();
        assertThat(file.isDurable()).isTrue();
        return file.getPath();
    }

    private static void writeKeys(StateStore store, int start, int end) {
        WriteOnceIndex<String, DecidedRoundRow> index = new WriteOnceIndex<>(
                Table.DECIDED_ROUND,
                DecidedRoundRow.parser(),
                (value, output) -> output.writeString(DecidedRoundRow.ROUND_ID_FIELD_NUMBER, value),
                DecidedRoundRow::getRoundId,
                store);
        IntStream.range(start, end).forEach(number -> index.put("key-" + number, getValue(number)));
        IntStream.range(start, end)
                .forEach(number ->
                        assertThat(index.find("key-" + number, Map.of())).isEqualTo(getValue(number)));
        List<RowSource> sources = new ArrayList<>();
        index.captureChanges(1, sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        store.write(rows);
    }

    /** Looks up a sample of the first {@code keyCount} keys, and as many that were not written. */
    private static void assertHoldsKeys(StateStore store, int keyCount) {
        int step = 1 + keyCount / 5_000;
        int[] numbers = IntStream.iterate(keyCount % step, number -> number < 2 * keyCount, number -> number + step)
                .toArray();
        Map<String, DecidedRoundRow> rows = Table.DECIDED_ROUND.findRows(
                store,
                DecidedRoundRow.parser(),
                IntStream.of(numbers).mapToObj(number -> "key-" + number).toList(),
                row -> row);
        for (int number : numbers) {
            DecidedRoundRow row = rows.get("key-" + number);
            assertThat(row == null ? null : row.getRoundId()).isEqualTo(number < keyCount ? getValue(number) : null);
        }
    }

    /** Some values are empty, and some exceed a pack. */
    private static String getValue(int number) {
        return number % 1_000 == 7
                ? "x".repeat(5_000)
                : Integer.toString(number).repeat(number % 3);
    }
}
