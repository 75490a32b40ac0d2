package dev.troth.node.deployment;

import dev.troth.node.warmup.Warmup;
import dev.troth.proto.LaunchSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A cluster on free loopback ports in a temporary directory. Closing it, or exiting the JVM, removes all of it. */
public final class TemporaryCluster implements AutoCloseable {
    private final PortRange ports;
    private final Cluster cluster;
    private boolean closed;

    private TemporaryCluster(PortRange ports, Cluster cluster) {
        this.ports = ports;
        this.cluster = cluster;
    }

    /** Ignores the base port of {@code spec}, and starts nothing. */
    public static TemporaryCluster create(ClusterSpec spec) throws IOException {
        PortRange ports = PortRange.reserve(spec.getPortCount());
        var temporary = new TemporaryCluster(
                ports, Cluster.create(Files.createTempDirectory("troth-"), spec.withBasePort(ports.getBasePort())));
        // A short-lived replica would never use most of its initial heap, nor repay its warm-up.
        temporary.cluster.setLaunchSettings(LaunchSettings.newBuilder()
                .addJvmOptions("-XX:-AlwaysPreTouch")
                .addJvmOptions(Warmup.DISABLING_OPTION)
                .build());
        // Replicas are detached, so Ctrl-C does not reach them.
        Runtime.getRuntime().addShutdownHook(new Thread(temporary::close));
        return temporary;
    }

    public Cluster getCluster() {
        return cluster;
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        cluster.destroyProcesses();
        ports.close();
        try (Stream<Path> paths = Files.walk(cluster.getDirectory())) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + cluster.getDirectory(), e);
        }
    }
}
