package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's longer examples, which take minutes. */
class ManualTest {
    @TempDir
    Path directory;

    /** The demo's rounds have real deadlines, so it needs a machine that is not overloaded. */
    @Test
    @EnabledIfSystemProperty(named = "troth.slow", matches = "true")
    void demoSucceeds() throws Exception {
        try (var runner = new ManualRunner(directory)) {
            assertThat(runner.runScript("troth demo")).contains("committed exactly once", "called from standby");
        }
    }

    @Test
    void commandExampleFinalizesTheRound() throws Exception {
        try (var runner = new ManualRunner(directory)) {
            assertThat(runner.runScript(runner.addBlockTimeFreeze(
                            ManualRunner.readBlocks("docs/cli.md", "example").getFirst())))
                    .containsSubsequence("FINALIZED: 65 MW committed", "delivers 40 MW", "ACKNOWLEDGED");
        }
    }

    @Test
    void roundsClearAfterTheCaIsReplaced() throws Exception {
        String setUp = ManualRunner.readBlocks("docs/operations.md", "set-up").getFirst();
        String rotation = String.join("", ManualRunner.readBlocks("docs/operations.md", "ca-rotation"));
        try (var runner = new ManualRunner(directory)) {
            assertThat(runner.runScript(runner.addBlockTimeFreeze(setUp + rotation + """
                    unset TROTH_ORGANIZATION
                    troth resource put org-02:plant --capacity 1MW
                    troth open org-01:rotated --target 1MW --deadline +15s --window +1h/1h
                    troth pledge org-01:rotated p1 --resource org-02:plant --power 1MW
                    troth watch org-01:rotated --organization org-02
                    """)))
                    .contains("FINALIZED");
        }
    }
}
