package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and writes keys and configuration. Writes are atomic and durable, because a lost key cannot be recomputed. */
public final class ConfigFiles {
    private static final String PUBLIC_MODE = "rw-r--r--";
    private static final String PRIVATE_MODE = "rw-------";
    private static final Pattern IGNORED_NAME = Pattern.compile("lost\\+found|\\.[0-9]+\\.tmp");

    private ConfigFiles() {}

    public static void writePublic(Path file, String text) {
        write(file, text, PUBLIC_MODE);
    }

    public static void writePublic(Path file, MessageOrBuilder message) {
        writePublic(file, Json.printPretty(message) + "\n");
    }

    /** The file is never readable by another user, not even while it is being written. */
    public static void writePrivate(Path file, String text) {
        write(file, text, PRIVATE_MODE);
    }

    /** Drops the byte order mark that Windows editors add. */
    public static String read(Path file) {
        try {
            return Files.readString(file).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new DeploymentException("cannot read " + file, e);
        }
    }

    /** Creates {@code directory}, or accepts it if it is empty, so that no existing key is overwritten. */
    public static void createEmptyDirectory(Path directory) {
        if (!createAndListDirectory(directory).isEmpty()) {
            throw createNotEmptyError(directory);
        }
    }

    /** Returns the names in {@code directory}, except a mount point's lost+found and the files of interrupted writes. */
    static List<String> createAndListDirectory(Path directory) {
        try {
            createDirectories(directory.toAbsolutePath());
            try (Stream<Path> entries = Files.list(directory)) {
                return entries.map(entry -> entry.getFileName().toString())
                        .filter(name -> !IGNORED_NAME.matcher(name).matches())
                        .toList();
            }
        } catch (IOException e) {
            throw new DeploymentException("cannot create " + directory, e);
        }
    }

    static DeploymentException createNotEmptyError(Path directory) {
        return new DeploymentException(directory + " is not empty; choose a new or empty directory");
    }

    /** Lists the subdirectories that contain {@code fileName}, with "replica-9" before "replica-10". */
    static List<Path> listSubdirectories(Path directory, String fileName) {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> Files.exists(entry.resolve(fileName)))
                    .sorted(Comparator.comparingInt(
                                    (Path entry) -> entry.toString().length())
                            .thenComparing(Comparator.naturalOrder()))
                    .toList();
        } catch (IOException e) {
            throw new DeploymentException("cannot list " + directory, e);
        }
    }

    /** Replaces {@code file} atomically and durably. A failure leaves its previous content. */
    public static void replaceFile(Path file, ByteString content, Set<PosixFilePermission> permissions)
            throws IOException {
        Path directory = getParent(file);
        Path temporary =
                Files.createTempFile(directory, ".", ".tmp", PosixFilePermissions.asFileAttribute(permissions));
        try {
            try (OutputStream output = Files.newOutputStream(temporary)) {
                content.writeTo(output);
            }
            sync(temporary);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        sync(directory);
    }

    private static void write(Path file, String text, String mode) {
        try {
            createDirectories(getParent(file));
            replaceFile(file, ByteString.copyFromUtf8(text), PosixFilePermissions.fromString(mode));
        } catch (IOException e) {
            throw new DeploymentException("cannot write " + file, e);
        }
    }

    private static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            Files.createDirectories(directory);
            sync(getParent(directory));
        }
    }

    public static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
