package dev.troth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.node.process.ProcessEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NodeTest {
    @Test
    void clusterStartRecoversFromKillsCorruptionAndDeletion() throws IOException, InterruptedException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            ClusterReplica replica = cluster.getReplicas().getFirst();
            Path dataDirectory = replica.getDataDirectory();
            cluster.start();

            cluster.getReplicas()
                    .forEach(killed -> killed.findProcess().orElseThrow().destroyForcibly());
            cluster.start();

            replica.kill();
            Files.writeString(dataDirectory.resolve("state/CURRENT"), "corrupt");
            cluster.start();
            assertThat(dataDirectory.resolve("state/last-corruption")).content().contains("CURRENT");

            Files.move(dataDirectory, dataDirectory.resolveSibling("moved"));
            while (replica.isRunning()) {
                Thread.sleep(10);
            }
            cluster.start();
            assertThat(dataDirectory.resolve("raft")).isNotEmptyDirectory();
        }
    }

    @Test
    void haltsIfItsDiskFailsAtStart() throws IOException, InterruptedException {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)))) {
            ClusterReplica replica = temporary.getCluster().getReplicas().getFirst();
            Path dataDirectory = Files.createDirectories(replica.getDataDirectory());
            Files.createFile(dataDirectory.resolve("state"));

            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            Node.class.getName(),
                            dataDirectory.resolveSibling("node.json").toString())
                    .redirectErrorStream(true)
                    .start();

            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            assertThat(process.waitFor()).as(output).isEqualTo(ProcessEnvironment.HALT_EXIT_STATUS);
        }
    }
}
