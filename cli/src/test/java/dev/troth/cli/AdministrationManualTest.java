package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the procedures of docs/operations.md under load. It takes the longest, so its name makes it start first. */
class AdministrationManualTest {
    @TempDir
    Path directory;

    @Test
    void operationsLoseNoAcknowledgedPledge() throws Exception {
        String setUp = ManualRunner.readBlocks("docs/operations.md", "set-up").getFirst();
        String exports = setUp.lines().findFirst().orElseThrow() + "\n";
        try (var runner = new ManualRunner(directory)) {
            runner.runScript(runner.addBlockTimeFreeze(setUp));
            try (var load = new BackgroundLoad(Cluster.open(runner.getClusterDirectory()))) {
                for (String procedure : ManualRunner.readBlocks("docs/operations.md", "procedure")) {
                    long startNanos = System.nanoTime();
                    String output = // Without --wait, an election or a slow sync at that instant would fail the health
                            // check.
                            runner.runScript(
                                    exports + procedure.replace("replica status\n", "replica status --wait 5m\n"));
                    load.awaitProgress();
                    System.out.printf("%s%s%d ms%n%n", procedure, output, (System.nanoTime() - startNanos) / 1_000_000);
                }
                load.finishAndVerify();
            }

            assertThat(runner.runScript(runner.addBlockTimeFreeze(exports + """
                    unset TROTH_ORGANIZATION
                    troth resource put org-03:newcomer --capacity 1MW
                    troth open org-01:welcome --target 1MW --deadline +15s --window +1h/1h
                    troth pledge org-01:welcome p1 --resource org-03:newcomer --power 1MW
                    troth watch org-01:welcome --organization org-03
                    """)))
                    .contains("FINALIZED");
        }
    }
}
