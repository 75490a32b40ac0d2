package dev.troth.node.deployment;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and writes keys and configuration. Writes are atomic and durable, because a lost key cannot be recomputed. */
public final class ConfigFiles {
    private static final String PUBLIC_MODE = "rw-r--r--";
    private static final String PRIVATE_MODE = "rw-------";
    private static final int MAX_LINK_DEPTH = 40;
    private static final Pattern IGNORED_NAME = Pattern.compile("lost\\+found|\\.[0-9]+\\.tmp");

    private ConfigFiles() {}

    public static void writePublic(Path file, String text) {
        write(file, text, PUBLIC_MODE, file);
    }

    public static void writePublic(Path file, MessageOrBuilder message) {
        writePublic(file, Json.printPretty(message) + "\n");
    }

    /** A new file is never readable by another user, not even while it is being written. A replaced one keeps its group's access. */
    public static void writePrivate(Path file, String text) {
        writePrivateLike(file, text, file);
    }

    /** Writes a secret that the owner and the group of {@code template} can use as they use that file. */
    static void writePrivateLike(Path file, String text, Path template) {
        write(file, text, PRIVATE_MODE, template);
    }

    /** Call it before replacing a file that lists trusted CAs, because its other hard links would keep the previous ones. */
    public static void requireSingleLink(Path file) {
        try {
            int linkCount = Files.isRegularFile(file) ? (Integer) Files.getAttribute(file, "unix:nlink") : 0;
            if (linkCount > 1) {
                throw new DeploymentException(file + " has " + linkCount
                        + " hard links, and the others would keep the previous content; use symbolic links");
            }
        } catch (IOException e) {
            throw new DeploymentException("cannot read " + file, e);
        }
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

    /**
     * Replaces {@code file}, or the target of that symbolic link, atomically and durably. A failure leaves its previous content.
     * It keeps the owner, group, mode and extended attributes. {@code permissions} apply to a new file, and limit the access of
     * other users to a replaced one.
     */
    public static void replaceFile(Path file, ByteString content, Set<PosixFilePermission> permissions)
            throws IOException {
        replaceFile(file, content, permissions, file);
    }

    private static void replaceFile(Path file, ByteString content, Set<PosixFilePermission> permissions, Path template)
            throws IOException {
        Path target = resolveLinks(file);
        Path directory = getParent(target);
        Path temporary =
                Files.createTempFile(directory, ".", ".tmp", PosixFilePermissions.asFileAttribute(permissions));
        try {
            Set<PosixFilePermission> mode = Files.isRegularFile(template)
                    ? copyAttributes(template, temporary, permissions)
                    : Files.getPosixFilePermissions(temporary);
            try (OutputStream output =
                    Files.newOutputStream(temporary, LinkOption.NOFOLLOW_LINKS, StandardOpenOption.TRUNCATE_EXISTING)) {
                content.writeTo(output);
            }
            changeMode(temporary, mode);
            sync(temporary);
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
        sync(directory);
    }

    /** Leaves {@code copy} writable, and returns its final mode. */
    private static Set<PosixFilePermission> copyAttributes(
            Path template, Path copy, Set<PosixFilePermission> permissions) throws IOException {
        Files.copy(template, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
        Set<PosixFilePermission> mode = new HashSet<>(Files.getPosixFilePermissions(template));
        mode.removeAll(Sets.difference(PosixFilePermissions.fromString("------rwx"), permissions));
        if (!mode.contains(PosixFilePermission.OTHERS_READ)) {
            FileOwnership.requireSameOwner(template, copy);
        }
        changeMode(copy, Sets.union(mode, Set.of(PosixFilePermission.OWNER_WRITE)));
        return mode;
    }

    /** Some file systems refuse every chmod. */
    private static void changeMode(Path file, Set<PosixFilePermission> mode) throws IOException {
        if (!Files.getPosixFilePermissions(file).equals(mode)) {
            Files.setPosixFilePermissions(file, mode);
        }
    }

    /** Unlike {@link Path#toRealPath}, this accepts a target that does not exist. */
    private static Path resolveLinks(Path file) throws IOException {
        Path target = file;
        for (int depth = 0; Files.isSymbolicLink(target); depth++) {
            if (depth == MAX_LINK_DEPTH) {
                throw new FileSystemException(file.toString(), null, "too many levels of symbolic links");
            }
            target = target.resolveSibling(Files.readSymbolicLink(target));
        }
        return target;
    }

    private static void write(Path file, String text, String mode, Path template) {
        try {
            createDirectories(getParent(file));
            replaceFile(file, ByteString.copyFromUtf8(text), PosixFilePermissions.fromString(mode), template);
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
