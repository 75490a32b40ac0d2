package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.api.PythonClientTest;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetTest {
    /** Both parts use one cluster. Its five replicas survive two kills. */
    @Test
    void manualExampleSucceedsAndEachDeviceRunsOnceWhileReplicasAreKilled(@TempDir Path directory) throws Exception {
        String scenario = """
                PYTHONPATH=%1$s/python %2$s -B %1$s/python/tests/fleet_scenario.py --dir $TROTH_DIR \\
                  --devices 2500 --seed 1 --kill bid,acknowledge --deadline 3 --freeze-file %3$s
                """.formatted(
                ManualRunner.REPOSITORY, PythonClientTest.findInterpreter(), BlockTimeFreeze.getFreezeFile(directory));
        String example = ManualRunner.readBlocks("docs/fleets.md", "example")
                .getFirst()
                .replace("--organizations 1", "--organizations 1 --replicas 5")
                .replace("troth cluster stop\n", scenario + "troth cluster stop\n");

        try (var runner = new ManualRunner(directory)) {
            assertThat(runner.runScript(runner.addBlockTimeFreeze(example)))
                    .containsSubsequence(
                            "{\"updates\":[{\"id\":\"org-01:peak\"",
                            "{\"pledges\":[{\"id\":\"org-01:p",
                            "FINALIZED: 8 kW committed",
                            "{\"effect_id\":\"org-01:p1\",\"effect_response\":\"ACKNOWLEDGED\"}",
                            "effect_id=org-01:p3 was not issued",
                            "{\"effect_id\":\"org-01:p1\",\"delivered_kwh\":4,\"delivery_version\":1}",
                            "PASSED: each of 2500 devices ran once");
        }
    }
}
