package dev.troth.ledger.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One file for each object, below a directory that several replicas may share. */
public final class DirectoryStore implements ObjectStore {
    /** Opens a subdirectory by its relative path, which is empty for the root. Only a writable one is created. */
    public interface DirectoryOpener {
        Disk openDirectory(String path, boolean writable);
    }

    private final String location;
    private final DirectoryOpener opener;
    private final LongSupplier randomSource;

    /** Gets the relative path of each file and subdirectory that a write uses. */
    private final Consumer<String> accessGranter;

    /** {@code randomSource} names temporary files, so that concurrent writers do not share one. */
    public DirectoryStore(String location, DirectoryOpener opener, LongSupplier randomSource) {
        this(location, opener, randomSource, path -> {});
    }

    private DirectoryStore(
            String location, DirectoryOpener opener, LongSupplier randomSource, Consumer<String> accessGranter) {
        this.accessGranter = accessGranter;
        this.location = location;
        this.opener = opener;
        this.randomSource = randomSource;
    }

    /** Never creates {@code root}: its absence shows that its volume is not mounted. */
    public static DirectoryStore fromPath(Path root, LongSupplier randomSource) {
        return new DirectoryStore(
                root.toString(),
                (path, writable) -> {
                    if (!Files.isDirectory(root)) {
                        throw new StoreException("directory=" + root + " does not exist; mount or create it");
                    }
                    return writable ? new LocalDisk(root.resolve(path)) : LocalDisk.openReadOnly(root.resolve(path));
                },
                randomSource,
                path -> grantGroupAccess(root, root.resolve(path)));
    }

    /** The replicas of one store can have different user ids. If the root's group may write it, that group gets the owner's access. */
    private static void grantGroupAccess(Path root, Path path) {
        try {
            PosixFileAttributes rootAttributes = Files.readAttributes(root, PosixFileAttributes.class);
            if (path.equals(root) || !rootAttributes.permissions().contains(PosixFilePermission.GROUP_WRITE)) {
                return;
            }
            PosixFileAttributeView view =
                    Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
            PosixFileAttributes attributes = view.readAttributes();
            if (!attributes.group().equals(rootAttributes.group())) {
                view.setGroup(rootAttributes.group());
            }
            Set<PosixFilePermission> permissions = attributes.permissions();
            if (permissions.addAll(
                    PosixFilePermissions.fromString(attributes.isDirectory() ? "---rwx---" : "---rw----"))) {
                view.setPermissions(permissions);
            }
        } catch (IOException | UnsupportedOperationException ignored) {
            // Another user owns it, or the file system has no modes. A replica that is denied access reports that.
        }
    }

    @Override
    public void putObject(String key, ByteString content) {
        try {
            writeFile(getParent(key), getName(key), content);
            // A writer that was killed can have created a directory without syncing its parent.
            for (String path = key; !path.isEmpty(); ) {
                path = getParent(path);
                accessGranter.accept(path);
                opener.openDirectory(path, /* writable= */ true).syncDirectory();
            }
        } catch (UncheckedIOException e) {
            throw new StoreException(String.valueOf(e.getMessage()), e);
        }
    }

    @Override
    public @Nullable ByteString getObject(String key, int maxBytes) {
        try (DiskFile file =
                opener.openDirectory(getParent(key), /* writable= */ false).openUncached(getName(key))) {
            ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.getSize(), maxBytes));
            return UnsafeByteOperations.unsafeWrap(content.array(), 0, file.read(0, content));
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof NoSuchFileException) {
                return null;
            }
            throw new StoreException(String.valueOf(e.getMessage()), e);
        }
    }

    @Override
    public String getLocation() {
        return location;
    }

    private void writeFile(String path, String name, ByteString content) {
        Disk directory = opener.openDirectory(path, /* writable= */ true);
        String temporaryName = Long.toHexString(randomSource.getAsLong()) + ".tmp";
        try (DiskFile file = directory.open(temporaryName)) {
            accessGranter.accept(Path.of(path, temporaryName).toString());
            file.write(0, content.asReadOnlyByteBuffer());
            file.sync();
        } catch (UncheckedIOException e) {
            directory.delete(temporaryName);
            throw e;
        }
        directory.rename(temporaryName, name);
    }

    private static String getParent(String key) {
        return key.substring(0, Math.max(0, key.lastIndexOf('/')));
    }

    private static String getName(String key) {
        return key.substring(key.lastIndexOf('/') + 1);
    }
}
