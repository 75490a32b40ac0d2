package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Both example agents, and so both clients, in a round that also needs a plant whose agent is silent. */
class AgentWarningTest {
    private static final String TIMEOUT = " --timeout 2m";

    private record Agent(Process process, List<String> lines) {
        /** {@link ExampleAgentTest#startAgent} ends the process after a timeout, which bounds the wait. */
        void waitForLine(String text) throws IOException {
            while (lines.stream().noneMatch(line -> line.contains(text))) {
                String line = process.inputReader().readLine();
                assertThat(line).as("a line with %s after %s", text, lines).isNotNull();
                lines.add(line);
            }
        }
    }

    private final List<Agent> agents = new ArrayList<>();

    @AfterEach
    void stopAgents() {
        agents.forEach(agent -> agent.process().destroyForcibly().onExit().join());
    }

    @Test
    void reportsWarningsAndKeepsTheDischargeScheduled(@TempDir Path directory) throws Exception {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(Rules.NEWEST))) {
            Cluster cluster = temporary.getCluster();
            BlockTimeFreeze.installAgent(cluster);
            cluster.start();
            var commands = new CommandRunner(cluster.getDirectory());
            String token = cluster.getOrganization("org-02").adminToken();
            commands.succeed("resource put org-01:plant --capacity 400kW" + TIMEOUT);
            for (String language : List.of("java", "python")) {
                String resourceId = "org-02:" + language;
                commands.succeed("resource put " + resourceId + " --capacity 100kW" + TIMEOUT);
                Process process = ExampleAgentTest.startAgent(
                        cluster.getFederationFile(), language, resourceId, token, directory.resolve(language));
                agents.add(new Agent(process, new ArrayList<>()));
            }
            try (var _ = BlockTimeFreeze.begin(cluster)) {
                commands.succeed("open org-01:r --target 600kW --deadline +5s --window +1h/1h" + TIMEOUT);
                commands.succeed("pledge org-01:r org-01:p --resource org-01:plant --power 400kW" + TIMEOUT);
                waitForLines("ACCEPTED");
            }

            // The Java agent's pledge requires the target, so only the Python agent's is assured.
            agents.getFirst().waitForLine("CONDITION_AT_RISK");
            agents.getLast().waitForLine("TARGET_AT_RISK, assured_kw=100 target_kw=600 unconfirmed=org-01");
            commands.succeed("respond org-01:p acknowledge" + TIMEOUT);
            waitForLines("CLEARED, assured_kw=600");
            cluster.stop(cluster.getOrganization("org-01").replicas());
            waitForLines("HOME_UNREACHABLE");

            for (Agent agent : agents) {
                assertThat(agent.lines())
                        .anyMatch(line -> line.contains("discharge 100 kW"))
                        .noneMatch(line -> line.contains("cancel the discharge"));
            }
            assertThat(commands.succeed("effects --organization org-02" + TIMEOUT))
                    .doesNotContain("NOTICE");
        }
    }

    private void waitForLines(String text) throws IOException {
        for (Agent agent : agents) {
            agent.waitForLine(text);
        }
    }
}
