package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.PortRange;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module because it needs the command's logging configuration. */
@Timeout(180)
class TerminationTest {
    private static final String START = "cluster start --heap 512m --jvm-option=-Dtroth.warmup=false";
    private static final String TRANSFER_MESSAGE = "a transfer was requested";

    @Test
    void leaderLogsItsTransferOnSigterm(@TempDir Path directory) throws IOException {
        try (PortRange ports = PortRange.reserve(6)) {
            Cluster cluster = Cluster.create(
                    directory.resolve("cluster"),
                    new ClusterSpec(1, List.of(3), ports.getBasePort(), List.of("127.0.0.1"), Rules.NEWEST));
            try {
                var commands = new CommandRunner(cluster.getDirectory());
                commands.succeed(START + " --bootstrap");

                // Leadership can move at any time, so a replica may be a follower again when it gets the signal.
                String log = terminateLeader(cluster, commands);
                for (int retryCount = 0; retryCount < 2 && !log.contains(TRANSFER_MESSAGE); retryCount++) {
                    commands.succeed(START);
                    log = terminateLeader(cluster, commands);
                }

                assertThat(log).contains(TRANSFER_MESSAGE);
            } finally {
                cluster.stop();
            }
        }
    }

    /** The JVM's exit takes 300 ms, which {@link ExitBlockingAgent} extends without limit. */
    @Test
    void closesItsPortsBeforeTheJvmExits(@TempDir Path directory) throws IOException, InterruptedException {
        try (PortRange ports = PortRange.reserve(6)) {
            Cluster cluster = Cluster.create(
                    directory.resolve("cluster"),
                    new ClusterSpec(1, List.of(3), ports.getBasePort(), List.of("127.0.0.1"), Rules.NEWEST));
            try {
                new CommandRunner(cluster.getDirectory())
                        .succeed(START + " --bootstrap --jvm-option=-javaagent:" + writeAgentJar(directory));
                assertThat(countListeningPorts(ports)).isEqualTo(6);

                cluster.getReplicas()
                        .forEach(replica -> replica.findProcess().orElseThrow().destroy());

                long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
                while (countListeningPorts(ports) > 0 && System.nanoTime() < deadlineNanos) {
                    Thread.sleep(200);
                }
                assertThat(countListeningPorts(ports)).isZero();
                for (ClusterReplica replica : cluster.getReplicas()) {
                    assertThat(replica.getLogFile()).content().doesNotContain("ERROR");
                }
            } finally {
                cluster.getReplicas().forEach(ClusterReplica::kill);
            }
        }
    }

    private static Path writeAgentJar(Path directory) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ExitBlockingAgent.class.getName());
        String entryName = ExitBlockingAgent.class.getName().replace('.', '/') + ".class";
        Path jarFile = directory.resolve("agent.jar");
        try (var jar = new JarOutputStream(Files.newOutputStream(jarFile), manifest)) {
            jar.putNextEntry(new JarEntry(entryName));
            Resources.copy(Resources.getResource(entryName), jar);
        }
        return jarFile;
    }

    private static int countListeningPorts(PortRange ports) throws IOException {
        int listeningCount = 0;
        for (int offset = 0; offset < 6; offset++) {
            try (var _ = new Socket(InetAddress.getLoopbackAddress(), ports.getBasePort() + offset)) {
                listeningCount++;
            } catch (ConnectException _) {
                // The port is closed.
            }
        }
        return listeningCount;
    }

    /** Returns the log of the replica that led, or an empty string if none did. */
    private static String terminateLeader(Cluster cluster, CommandRunner commands) throws IOException {
        List<String> statusLines = commands.succeed("replica status --wait 2m --organization org-01")
                .lines()
                .toList();
        for (ClusterReplica replica : cluster.getReplicas()) {
            if (statusLines.stream().anyMatch(line -> line.contains(replica.getId()) && line.contains("LEADER"))) {
                ProcessHandle process = replica.findProcess().orElseThrow();
                assertThat(process.destroy()).isTrue();
                process.onExit().join();
                return Files.readString(replica.getLogFile());
            }
        }
        return "";
    }
}
