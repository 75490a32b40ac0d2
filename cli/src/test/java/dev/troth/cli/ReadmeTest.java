package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadmeTest {
    @Test
    void walkThroughFinalizesTheRound(@TempDir Path directory) throws Exception {
        try (var runner = new ManualRunner(directory)) {
            String output = runner.runScript(String.join("", ManualRunner.readBlocks("README.md", "walk-through")));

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
