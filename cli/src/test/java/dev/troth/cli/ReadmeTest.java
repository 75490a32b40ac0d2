package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadmeTest {
    @Test
    void walkThroughFinalizesTheRound(@TempDir Path directory) throws Exception {
        try (var runner = new ManualRunner(directory)) {
            List<String> blocks = ManualRunner.readBlocks("README.md", "walk-through");
            assertThat(blocks).as("the start, the pledges and the outcome").hasSize(3);
            Path freezeFile = BlockTimeFreeze.getFreezeFile(directory);
            String output = runner.runScript(String.join(
                    "\n",
                    blocks.get(0)
                            .replace(
                                    "cluster start",
                                    "cluster start --jvm-option=" + BlockTimeFreeze.createJvmOption(directory)),
                    "touch " + freezeFile,
                    blocks.get(1),
                    "rm " + freezeFile,
                    blocks.get(2)));

            assertThat(output)
                    .containsSubsequence(
                            "\"status\":\"ACCEPTED\"",
                            "\"status\":\"ACCEPTED\"",
                            "\"status\":\"FINALIZED\"",
                            "\"committed_kw\":65000",
                            "{\"effects\":[{\"id\":\"org-02:p1\"",
                            "org-01:evening-peak FINALIZED: 65 MW committed",
                            "Stopped 9 replicas");
        }
    }
}
