package dev.troth.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateStore;
import dev.troth.node.runtime.RecoverableCorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever happens to one file, a store has a prefix of its writes or reports recoverable corruption, and then works again. */
class DamagedFilesTest {
    private static final int WRITE_COUNT = 4;

    enum Damage {
        DELETE,
        EMPTY,
        TRUNCATE,
        ZERO,
        FLIP_BIT
    }

    @TempDir
    Path parent;

    @ParameterizedTest
    @EnumSource
    void recoversFromDamageToEachFile(Damage damage) throws IOException {
        Path original = parent.resolve("original");
        for (int number = 0; number < WRITE_COUNT; number++) {
            // Opening moves the previous write to a table file.
            try (var store = new RocksStateStore(original)) {
                writeRows(store, number);
            }
        }
        var assertions = new SoftAssertions();
        for (String glob :
                List.of("CURRENT", "IDENTITY", "LOCK", "LOG", "MANIFEST-*", "OPTIONS-*", "*.log", "*.sst", "packs-*")) {
            for (boolean running : List.of(false, true)) {
                Path directory = Files.createTempDirectory(parent, "copy");
                for (Path file : listFiles(original, "*")) {
                    Files.copy(file, directory.resolve(file.getFileName()));
                }
                assertions
                        .assertThatCode(() -> checkRecovery(directory, glob, damage, running))
                        .as("files=%s running=%s", glob, running)
                        .doesNotThrowAnyException();
            }
        }
        assertions.assertAll();
    }

    private static void checkRecovery(Path directory, String glob, Damage damage, boolean running) throws IOException {
        try {
            try (var store = running ? new RocksStateStore(directory) : null) {
                for (Path file : listFiles(directory, glob)) {
                    damageFile(file, damage);
                }
                if (store != null) {
                    assertThat(countWrites(store)).isEqualTo(WRITE_COUNT);
                }
            }
            try (var store = new RocksStateStore(directory)) {
                countWrites(store);
            }
        } catch (RecoverableCorruptionException _) {
            // The replica starts again.
        }
        try (var store = new RocksStateStore(directory)) {
            for (int number = countWrites(store); number < WRITE_COUNT; number++) {
                writeRows(store, number);
            }
            assertThat(countWrites(store)).isEqualTo(WRITE_COUNT);
        }
    }

    /** Also asserts that they are a prefix, and whole. */
    private static int countWrites(StateReader store) {
        int count = store.scan(Table.TOKEN.getKey(""), Table.RESOURCE.getKey(""), WRITE_COUNT)
                .size();
        for (int number = 0; number < WRITE_COUNT; number++) {
            for (Table table : List.of(Table.TOKEN, Table.PLEDGE_NAME)) {
                assertThat(store.get(table.getKey("key-" + number)))
                        .isEqualTo(number < count ? createValue(number) : null);
            }
        }
        return count;
    }

    private static void writeRows(StateStore store, int number) {
        byte[] value = createValue(number);
        byte[] key = Table.PLEDGE_NAME.getKey("key-" + number);
        byte[] pack = new byte[Packs.computeEntrySize(key, value.length)];
        Packs.writeEntry(pack, 0, key, value, value.length);
        store.write(List.of(new EncodedRow(Table.TOKEN.getKey("key-" + number), value), new EncodedRow(key, pack)));
    }

    private static byte[] createValue(int number) {
        byte[] value = new byte[20_000];
        new Random(number).nextBytes(value);
        return value;
    }

    private static void damageFile(Path file, Damage damage) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            long size = channel.size();
            switch (damage) {
                case DELETE -> Files.delete(file);
                case EMPTY -> channel.truncate(0);
                case TRUNCATE -> channel.truncate(size / 2);
                case ZERO -> channel.write(ByteBuffer.allocate((int) size), 0);
                case FLIP_BIT -> flipBit(channel, size / 2);
            }
        } catch (NoSuchFileException _) {
            // A merge has replaced the file.
        }
    }

    private static void flipBit(FileChannel channel, long position) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(1);
        if (channel.read(bytes, position) == 1) {
            channel.write(bytes.put(0, (byte) (bytes.get(0) ^ 0x10)).flip(), position);
        }
    }

    private static List<Path> listFiles(Path directory, String glob) throws IOException {
        List<Path> paths = new ArrayList<>();
        try (var files = Files.newDirectoryStream(directory, glob)) {
            files.forEach(paths::add);
        }
        return paths;
    }
}
