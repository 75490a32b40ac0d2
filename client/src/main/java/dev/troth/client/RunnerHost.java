package dev.troth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The clocks, the threads and the cursor file of an {@link EffectRunner}. */
class RunnerHost {
    private final Path cursorFile;
    private final long originNanos = System.nanoTime();
    private final BlockingQueue<Runnable> backgroundTasks = new LinkedBlockingQueue<>();

    RunnerHost(Path cursorFile) {
        this.cursorFile = cursorFile.toAbsolutePath();
    }

    long getWallMillis() {
        return System.currentTimeMillis();
    }

    /** Never negative. */
    long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    void sleep(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    /** Throws {@link OutOfMemoryError} at the process's limit on threads. */
    void startThread(String name, Runnable task) {
        Thread.ofPlatform().daemon().name(name).start(task);
    }

    /** Queues {@code task} for {@link #runBackgroundTask}. It starts no thread, which could fail. */
    void runInBackground(Runnable task) {
        backgroundTasks.add(task);
    }

    /** Waits for one task, and runs it. */
    void runBackgroundTask() {
        try {
            backgroundTasks.take().run();
        } catch (InterruptedException e) {
            throw new IllegalStateException("the writer of cursorFile was interrupted", e);
        }
    }

    String readFile() throws IOException {
        return Files.exists(cursorFile) ? new String(Files.readAllBytes(cursorFile), UTF_8) : "";
    }

    void writeFile(String text) throws IOException {
        Path temporaryFile = Path.of(cursorFile + ".tmp");
        try (var output = new FileOutputStream(temporaryFile.toFile())) {
            output.write(text.getBytes(UTF_8));
            output.getFD().sync();
        }
        Files.move(temporaryFile, cursorFile, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(cursorFile.resolveSibling("."))) {
            directory.force(true);
        } catch (AccessDeniedException ignored) {
            // Windows opens no directory.
        }
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(cursorFile);
    }
}
