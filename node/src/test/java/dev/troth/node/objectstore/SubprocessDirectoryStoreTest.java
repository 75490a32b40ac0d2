package dev.troth.node.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.store.MirroredStore;
import dev.troth.ledger.store.StoreException;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Freezing a file system needs root, so these tests show that another process does the writes. */
class SubprocessDirectoryStoreTest {
    private static final ByteString CONTENT = ByteString.copyFrom(new byte[MirroredStore.MAX_OBJECT_BYTES]);

    @TempDir
    Path directory;

    @AfterEach
    void killWriters() {
        for (ProcessHandle writer : listWriters()) {
            writer.destroyForcibly();
            writer.onExit().join();
        }
    }

    @Test
    void writesInOneChildProcessAndReplacesADeadOne() {
        var store = new SubprocessDirectoryStore(directory);
        store.putObject("a/first", CONTENT);
        store.putObject("a/second", CONTENT);
        assertThat(listWriters()).hasSize(1);

        killWriters();
        try {
            store.putObject("a/third", CONTENT);
        } catch (StoreException _) {
            // The store may notice the exit only in this call.
            store.putObject("a/third", CONTENT);
        }

        assertThat(List.of("a/first", "a/second", "a/third"))
                .allMatch(key -> CONTENT.equals(store.getObject(key, MirroredStore.MAX_OBJECT_BYTES)));
    }

    @Test
    void reportsTheChildsErrorAndContinues() throws IOException {
        Path root = directory.resolve("unmounted");
        var store = new SubprocessDirectoryStore(root);
        assertThatThrownBy(() -> store.putObject("key", CONTENT))
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("does not exist; mount or create it");

        Files.createDirectory(root);
        store.putObject("key", CONTENT);

        assertThat(root.resolve("key")).hasSize(CONTENT.size());
    }

    @Test
    void exitsWithoutWritingIfItsInputEndsWithinAnObject() throws Exception {
        Process writer = new SubprocessDirectoryStore(directory).getOrStartWriter();
        try (var output = new DataOutputStream(writer.getOutputStream())) {
            output.writeUTF("key");
            output.writeInt(2);
            output.write(0);
        }

        assertThat(writer.waitFor()).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    private List<ProcessHandle> listWriters() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(directory.toString()))
                .toList();
    }
}
