package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No file of a cluster directory lets {@code cluster start} begin a history. */
class FirstStartCommandTest {
    private static final String START = "cluster start --heap 512m --jvm-option=-XX:-AlwaysPreTouch";
    private static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

    private final List<Cluster> clusters = new ArrayList<>();
    private PortRange ports;

    @TempDir
    Path directory;

    @BeforeEach
    void reservePorts() throws IOException {
        ports = PortRange.reserve(2 * HOSTS.size());
    }

    @AfterEach
    void stopClusters() {
        clusters.forEach(Cluster::stop);
        ports.close();
    }

    @Test
    void refusesTheOriginalAfterACopyHasBegunAHistory() throws IOException {
        Cluster original = createCluster(HOSTS.subList(0, 1), Rules.NEWEST);
        Cluster copy = copyCluster(original);
        new CommandRunner(copy.getDirectory()).succeed(START + " --bootstrap");
        copy.stop();

        assertRefused(new CommandRunner(original.getDirectory()).run(START));
    }

    @Test
    void refusesAnUnusedCopyOnSeveralHosts() throws IOException {
        var commands = new CommandRunner(
                copyCluster(createCluster(HOSTS, Rules.NEWEST)).getDirectory());
        HOSTS.forEach(host -> commands.succeed(START + " --no-wait --host " + host));

        assertRefused(commands.run(START + " --host " + HOSTS.getFirst()));
    }

    /** That release generates the same files with rules version 2 and no limit. A fixture's certificates would expire. */
    @Test
    void startsAnUnusedDirectoryOfThePreviousReleaseWhenRepeatedWithBootstrap() {
        Cluster cluster = createCluster(HOSTS.subList(0, 1), Rules.VERSION_2);
        for (ClusterReplica replica : cluster.getReplicas()) {
            ConfigFiles.writePublic(
                    replica.getDirectory().getConfigFile(),
                    replica.getDirectory().readConfig().toBuilder().clearMaxRulesVersion());
        }
        var commands = new CommandRunner(cluster.getDirectory());

        assertRefused(commands.run(START));
        assertThat(commands.succeed(START + " --bootstrap")).contains("Ready: 3 replicas");
    }

    private static void assertRefused(CommandRunner.Result result) {
        assertThat(result.err()).as("%s", result).contains("org-01 has no history", "--bootstrap");
        assertThat(result.exitStatus()).isEqualTo(1);
    }

    private Cluster createCluster(List<String> hosts, Rules rules) {
        clusters.add(Cluster.create(
                directory.resolve("original"), new ClusterSpec(1, List.of(3), ports.getBasePort(), hosts, rules)));
        return clusters.getLast();
    }

    private Cluster copyCluster(Cluster source) throws IOException {
        Path target = directory.resolve("copy");
        try (Stream<Path> paths = Files.walk(source.getDirectory())) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.getDirectory().relativize(path)));
            }
        }
        clusters.add(Cluster.open(target));
        return clusters.getLast();
    }
}
