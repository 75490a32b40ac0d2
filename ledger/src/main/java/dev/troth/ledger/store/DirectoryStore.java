package dev.troth.ledger.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.ledger.disk.LocalDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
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

    /** {@code randomSource} names temporary files, so that concurrent writers do not share one. */
    public DirectoryStore(String location, DirectoryOpener opener, LongSupplier randomSource) {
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
                randomSource);
    }

    @Override
    public void putObject(String key, ByteString content) {
        try {
            writeFile(opener.openDirectory(getParent(key), /* writable= */ true), getName(key), content);
            // A writer that was killed can have created a directory without syncing its parent.
            for (String path = key; !path.isEmpty(); ) {
                path = getParent(path);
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

    private void writeFile(Disk directory, String name, ByteString content) {
        String temporaryName = Long.toHexString(randomSource.getAsLong()) + ".tmp";
        try (DiskFile file = directory.open(temporaryName)) {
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
