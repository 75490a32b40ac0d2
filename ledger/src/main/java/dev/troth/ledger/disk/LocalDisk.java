package dev.troth.ledger.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
    private static final OpenOption DIRECT_OPTION = findDirectOption();

    private final Path directory;
    private final Set<StandardOpenOption> openOptions;
    private final Consumer<Runnable> syncRunner;

    /** Creates {@code directory} durably if it does not exist. */
    public LocalDisk(Path directory) {
        this(directory, Runnable::run);
    }

    /** {@code syncRunner} is given each sync of a file, and must run it before it returns. */
    public LocalDisk(Path directory, Consumer<Runnable> syncRunner) {
        this(
                directory,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                syncRunner);
        createDirectory(directory.toAbsolutePath());
    }

    private LocalDisk(Path directory, Set<StandardOpenOption> openOptions, Consumer<Runnable> syncRunner) {
        this.directory = directory;
        this.openOptions = openOptions;
        this.syncRunner = syncRunner;
    }

    /** Returns a disk that needs no write permission. It creates no file, and the files that it opens refuse writes. */
    public static LocalDisk openReadOnly(Path directory) {
        return new LocalDisk(directory, Set.of(StandardOpenOption.READ), Runnable::run);
    }

    @Override
    public DiskFile open(String name) {
        Path path = directory.resolve(name);
        return new LocalFile(path, call(path, () -> FileChannel.open(path, openOptions)), syncRunner);
    }

    @Override
    public DiskFile openUncached(String name) {
        Path path = directory.resolve(name);
        try {
            int alignment = Math.toIntExact(Files.getFileStore(path).getBlockSize());
            FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, DIRECT_OPTION);
            return new UncachedFile(
                    new LocalFile(path, channel, syncRunner),
                    (position, destination) -> run(path, () -> channel.read(destination, position)),
                    alignment);
        } catch (IOException | UnsupportedOperationException ignored) {
            // A file system without direct I/O, such as tmpfs, refuses the option. Any other error recurs here.
            return new LocalFile(path, call(path, () -> FileChannel.open(path, StandardOpenOption.READ)), syncRunner);
        }
    }

    @Override
    public List<String> listFiles() {
        return call(directory, () -> {
            try (Stream<Path> paths = Files.list(directory)) {
                return paths.map(path -> path.getFileName().toString()).sorted().toList();
            }
        });
    }

    @Override
    public void rename(String source, String target) {
        Path path = directory.resolve(source);
        run(path, () -> Files.move(path, directory.resolve(target), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String name) {
        Path path = directory.resolve(name);
        run(path, () -> Files.deleteIfExists(path));
    }

    @Override
    public void syncDirectory() {
        syncDirectory(directory);
    }

    @Override
    public long getUsableBytes() {
        return directory.toFile().getUsableSpace();
    }

    private static void syncDirectory(Path path) {
        run(path, () -> {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
                channel.force(true);
            }
        });
    }

    /** Naming the class, which {@code jdk.unsupported} exports, causes a compiler warning that cannot be suppressed. */
    private static OpenOption findDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the Java runtime lacks the module jdk.unsupported", e);
        }
    }

    private static void createDirectory(Path path) {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDirectory(parent);
            run(path, () -> Files.createDirectories(path));
            syncDirectory(parent);
        }
    }

    private interface IoCall<T> {
        T call() throws IOException;
    }

    private interface IoAction {
        void run() throws IOException;
    }

    private static <T> T call(Path path, IoCall<T> operation) {
        try {
            return operation.call();
        } catch (IOException e) {
            throw new UncheckedIOException("I/O error on " + path + ": " + e, e);
        }
    }

    private static void run(Path path, IoAction action) {
        call(path, () -> {
            action.run();
            return path;
        });
    }

    private record LocalFile(Path path, FileChannel channel, Consumer<Runnable> syncRunner) implements DiskFile {
        @Override
        public long getSize() {
            return call(path, channel::size);
        }

        @Override
        public int read(long position, ByteBuffer destination) {
            int start = destination.position();
            run(path, () -> {
                int byteCount = 0;
                while (destination.hasRemaining() && byteCount >= 0) {
                    byteCount = channel.read(destination, position + destination.position() - start);
                }
            });
            return destination.position() - start;
        }

        @Override
        public void write(long position, ByteBuffer source) {
            int start = source.position();
            run(path, () -> {
                while (source.hasRemaining()) {
                    channel.write(source, position + source.position() - start);
                }
            });
        }

        @Override
        public void truncate(long size) {
            run(path, () -> channel.truncate(size));
        }

        /** {@code fdatasync} also flushes the file's size. */
        @Override
        public void sync() {
            syncRunner.accept(() -> run(path, () -> channel.force(false)));
        }

        @Override
        public void close() {
            run(path, channel::close);
        }
    }
}
