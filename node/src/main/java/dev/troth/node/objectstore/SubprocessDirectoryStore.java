package dev.troth.node.objectstore;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.store.DirectoryStore;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.ledger.store.StoreException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DirectoryStore} whose writes run in a child process. No signal interrupts a write to a frozen file system, so
 * a thread of the replica would keep it from exiting, and from releasing its lock and its ports. The child exits when
 * its input ends.
 */
final class SubprocessDirectoryStore implements ObjectStore {
    /** The JVM must print nothing to the standard output, which carries the answers. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xmx64m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr");

    private static final List<String> JVM_OPTION_VARIABLES =
            List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    private final Path root;
    private final ObjectStore reader;

    /** Guarded by this. */
    private @Nullable Process writer;

    SubprocessDirectoryStore(Path root) {
        this.root = root;
        reader = openDirectory(root);
    }

    /** Stores each object of the standard input below {@code arguments[0]}, and answers with an error message or an empty string. */
    public static void main(String[] arguments) throws IOException {
        ObjectStore store = openDirectory(Path.of(arguments[0]));
        var input = new DataInputStream(System.in);
        var output = new DataOutputStream(System.out);
        try {
            while (true) {
                String key = input.readUTF();
                byte[] content = new byte[input.readInt()];
                input.readFully(content);
                try {
                    store.putObject(key, UnsafeByteOperations.unsafeWrap(content));
                    output.writeUTF("");
                } catch (StoreException e) {
                    output.writeUTF(String.valueOf(e.getMessage()));
                }
                output.flush();
            }
        } catch (EOFException _) {
            // The replica has exited. An object that it had not sent completely is dropped.
        }
    }

    @Override
    public synchronized void putObject(String key, ByteString content) {
        try {
            Process process = getOrStartWriter();
            var output = new DataOutputStream(process.getOutputStream());
            output.writeUTF(key);
            output.writeInt(content.size());
            content.writeTo(output);
            output.flush();
            String error = new DataInputStream(process.getInputStream()).readUTF();
            if (!error.isEmpty()) {
                throw new StoreException(error);
            }
        } catch (IOException e) {
            if (writer != null) {
                writer.destroyForcibly();
                writer = null;
            }
            throw new StoreException("the process that writes to directory=" + root + " has failed: " + e, e);
        }
    }

    @Override
    public @Nullable ByteString getObject(String key, int maxBytes) {
        return reader.getObject(key, maxBytes);
    }

    @Override
    public String getLocation() {
        return reader.getLocation();
    }

    synchronized Process getOrStartWriter() throws IOException {
        if (writer == null || !writer.isAlive()) {
            writer = startWriter();
        }
        return writer;
    }

    private Process startWriter() throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        builder.command().addAll(JVM_OPTIONS);
        builder.command().addAll(List.of(SubprocessDirectoryStore.class.getName(), root.toString()));
        builder.environment().keySet().removeAll(JVM_OPTION_VARIABLES);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    }

    private static ObjectStore openDirectory(Path root) {
        return DirectoryStore.fromPath(root, new SecureRandom()::nextLong);
    }
}
