package dev.troth.cli;

import dev.troth.node.deployment.Cluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/**
 * Stops the block time of a cluster of real processes until it is closed, so that no deadline passes while a test sets
 * up a round. Block time then returns to the real time.
 */
public final class BlockTimeFreeze implements AutoCloseable {
    private final Path freezeFile;

    private BlockTimeFreeze(Path freezeFile) {
        this.freezeFile = freezeFile;
    }

    /** Must precede the start of the replicas. */
    public static void installAgent(Cluster cluster) throws IOException {
        cluster.setLaunchSettings(cluster.getLaunchSettings().toBuilder()
                .addJvmOptions(createJvmOption(cluster.getDirectory()))
                .build());
    }

    public static BlockTimeFreeze begin(Cluster cluster) {
        return begin(cluster.getDirectory());
    }

    /** {@code directory} is that of {@link #createJvmOption}. */
    static BlockTimeFreeze begin(Path directory) {
        try {
            return new BlockTimeFreeze(Files.createFile(getFreezeFile(directory)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the option for a replica that has the test classes on its class path. */
    static String createJvmOption(Path directory) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", BlockTimeAgent.class.getName());
        Path jarFile = directory.resolve("block-time-agent.jar");
        new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
        return "-javaagent:" + jarFile + "=" + getFreezeFile(directory);
    }

    /** The Python client's tests use the same name. */
    static Path getFreezeFile(Path directory) {
        return directory.resolve("block-time-freeze");
    }

    /** Lets block time follow the real time up to {@code limit}. */
    public void advanceTo(Instant limit) {
        try {
            Files.setLastModifiedTime(freezeFile, FileTime.from(limit));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** May be called more than once. */
    @Override
    public void close() {
        try {
            Files.deleteIfExists(freezeFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
