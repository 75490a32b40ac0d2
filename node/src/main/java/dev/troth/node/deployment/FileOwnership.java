package dev.troth.node.deployment;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.stream.Stream;

/** Keeps the files that a command writes usable for a replica that runs as another user. */
final class FileOwnership {
    private static final int ROOT_ID = 0;

    private FileOwnership() {}

    static boolean isRootProcess() throws IOException {
        return getProcessUserId() == ROOT_ID;
    }

    static boolean isOwnedByProcess(Path path) throws IOException {
        return getOwnerId(path) == getProcessUserId();
    }

    static boolean isOwnedByRoot(Path path) throws IOException {
        return getOwnerId(path) == ROOT_ID;
    }

    /** Throws if {@code copy} has another owner or group than {@code original}. */
    static void requireSameOwner(Path original, Path copy) throws IOException {
        var expected = Files.readAttributes(original, PosixFileAttributes.class);
        var actual = Files.readAttributes(copy, PosixFileAttributes.class);
        if (!(actual.owner().equals(expected.owner()) && actual.group().equals(expected.group()))) {
            throw new FileSystemException(
                    original.toString(),
                    null,
                    "a new file would not have owner=" + expected.owner() + " and group=" + expected.group()
                            + "; run the command as that user or as root");
        }
    }

    /** Gives {@code directory} and its contents, except lost+found, the owner and group of {@code template}. It needs root. */
    static void transferTree(Path directory, Path template) throws IOException {
        var attributes = Files.readAttributes(template, PosixFileAttributes.class);
        Path root = directory.toRealPath();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(path -> !path.startsWith(root.resolve("lost+found")))
                    .toList()
                    .reversed()) {
                var view = Files.getFileAttributeView(path, PosixFileAttributeView.class, NOFOLLOW_LINKS);
                view.setOwner(attributes.owner());
                view.setGroup(attributes.group());
            }
        }
    }

    private static int getProcessUserId() throws IOException {
        return getOwnerId(Path.of("/proc/self"));
    }

    private static int getOwnerId(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, "unix:uid");
    }
}
