package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
