package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands and the example agents, in scenarios that need rules version 2. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
class RulesVersion2ClientTest {
    private static TemporaryCluster temporary;
    private static Cluster cluster;
    private static CommandRunner commands;

    @BeforeAll
    static void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(Rules.NEWEST));
        cluster = temporary.getCluster();
        BlockTimeFreeze.installAgent(cluster);
        cluster.start();
        commands = new CommandRunner(cluster.getDirectory());
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    /** A plant trips after its round has finalized. The language also names the round, both resources, both pledges and the agent. */
    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void agentCancelsAnEffectThatLosesItsCondition(String language, @TempDir Path directory) throws Exception {
        String plant = "org-01:" + language;
        String line = "org-02:" + language;
        String round = plant;
        commands.succeed("resource put " + plant + " --capacity 850MW");
        commands.succeed("resource put " + line + " --capacity 300MW --product line --agent " + language);
        String token =
                commands.succeed("token create " + line + " --role agent").strip();
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            commands.succeed("open " + round + " --target 800MW --deadline +10s --window +1h/1h");
            commands.succeed("pledge %s %s --resource %s --power 850MW".formatted(round, plant, plant));
            assertThat(commands.succeed("pledge %s %s --resource %s --power 300MW --if-resource %s=500MW --json"
                            .formatted(round, line, line, plant)))
                    .contains("\"min_kw\":500000");
        }
        Process agent = ExampleAgentTest.startAgent(
                cluster.getFederationFile(), language, line, token, directory.resolve("cursor"));
        try (BufferedReader output = agent.inputReader()) {
            assertThat(readNextAction(output)).contains("effect " + line + ": discharge 300000 kW");

            commands.succeed("respond " + plant + " decline");

            assertThat(readNextAction(output)).contains("effect " + line + ": cancel");
            // The second one answers the notice of the agent's own decline.
            assertThat(readNextAction(output)).contains("effect " + line + ": cancel");
        } finally {
            agent.destroyForcibly().waitFor();
        }
        assertThat(commands.succeed("show " + round + " --organization org-02"))
                .contains("850 MW committed (0 MW remain, BELOW TARGET)", "CONDITION LOST; DECLINED");
        assertThat(commands.succeed("rounds --decided --organization org-01")).contains("BELOW TARGET");
        assertThat(commands.succeed("effects --resource " + line))
                .containsSubsequence(
                        "delivers 300 MW", "NOTICE about " + line, "condition no longer holds", "declined");
        assertThat(commands.succeed("effects --json --resource " + plant)).contains("\"remaining_kw\":0,");
        assertThat(commands.succeed("effects --json --no-include-warnings --resource " + line)
                        .lines()
                        .skip(1))
                .hasSize(2)
                .allMatch(entry -> entry.startsWith("{\"notice\":{"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void agentNeverSchedulesAnEffectThatHasLostItsCondition(String language, @TempDir Path directory) throws Exception {
        String plant = "org-01:tripped-" + language;
        String line = "org-01:dependent-" + language;
        commands.succeed("resource put " + plant + " --capacity 850MW");
        commands.succeed("resource put " + line + " --capacity 300MW --product line --agent dependent-" + language);
        String token =
                commands.succeed("token create " + line + " --role agent").strip();
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            commands.succeed("open " + plant + " --target 800MW --deadline +10s --window +1h/1h");
            commands.succeed("pledge %s %s --resource %s --power 850MW".formatted(plant, plant, plant));
            commands.succeed("pledge %s %s --resource %s --power 300MW --if-resource %s=500MW"
                    .formatted(plant, line, line, plant));
        }
        commands.succeed("watch " + plant);
        waitForFeedEntry(line, "delivers 300 MW");
        commands.succeed("respond " + plant + " decline");
        waitForFeedEntry(line, "condition no longer holds");

        Process agent = ExampleAgentTest.startAgent(
                cluster.getFederationFile(), language, line, token, directory.resolve("cursor"));
        try (BufferedReader output = agent.inputReader()) {
            assertThat(readNextAction(output)).contains("effect " + line + ": cancel");
        } finally {
            agent.destroyForcibly().waitFor();
        }
    }

    private static void waitForFeedEntry(String resourceId, String expectedText) throws InterruptedException {
        while (!commands.succeed("effects --resource " + resourceId).contains(expectedText)) {
            Thread.sleep(50);
        }
    }

    @Test
    void editsKeepTheCeilingAndTheAgentsLowerCapacity(@TempDir Path directory) throws IOException {
        String put = "resource put org-01:derated ";
        commands.succeed(put + "--capacity 40MW --agent derater");
        String asAgent = " --organization org-01 --token-file "
                + Files.writeString(
                        directory.resolve("token"), commands.succeed("token create org-01:derater --role agent"));
        Path sheet = Files.writeString(directory.resolve("fleet.csv"), "name,capacity_mw\nderated,40");
        commands.succeed(put + "--capacity 5MW" + asAgent);

        commands.succeed(put + "--step +1h/1h=1MW" + asAgent);
        commands.succeed(put + "--zone north");
        commands.succeed(put + "--zone north");
        commands.succeed("resource import " + sheet + " --organization org-01");

        assertThat(commands.succeed("resource show org-01:derated")).contains("5 MW (ceiling 40 MW)", "north");
        assertThat(commands.run(put + "--energy-budget +1d/1d=70MWh").err())
                .contains("lift limits", "--capacity", "--step");
        assertThat(commands.run(put + "--capacity 40MW --clear steps --zone south")
                        .err())
                .contains("separate commands");
        Files.writeString(sheet, "name,capacity_mw\nderated,30");
        assertThat(commands.run("resource import " + sheet + " --organization org-01")
                        .err())
                .contains("lift limits", "--step");
        assertThat(commands.succeed(put + "--capacity 40MW --clear steps"))
                .contains("40 MW")
                .doesNotContain("ceiling");
    }

    @Test
    void showsTheCeilingsBudgetBesideTheAgents(@TempDir Path directory) throws IOException {
        String put = "resource put org-01:split ";
        commands.succeed(put + "--capacity 40MW --agent splitter --energy-budget +1d/1d=80MWh");
        Path token = Files.writeString(
                directory.resolve("token"), commands.succeed("token create org-01:splitter --role agent"));
        commands.succeed(put + "--energy-budget +25h/6h=70MWh --organization org-01 --token-file " + token);

        assertThat(commands.succeed("resource show org-01:split"))
                .containsSubsequence("70000 kWh remaining", "ceiling's energy budget", "80000 kWh remaining");
    }

    private static String readNextAction(BufferedReader output) {
        return output.lines()
                .filter(line -> line.contains("effect org-"))
                .findFirst()
                .orElseThrow();
    }
}
