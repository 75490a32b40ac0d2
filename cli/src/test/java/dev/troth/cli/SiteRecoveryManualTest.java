package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/site-recovery.md on real processes. */
class SiteRecoveryManualTest {
    @TempDir
    Path directory;

    @Test
    void keepsAnOpenRoundsPledgeAndAcceptsAnother() throws Exception {
        try (var runner = new ManualRunner(directory)) {
            String output =
                    runner.runScript(readScript("set-up") + readScript("backup") + """
                    troth resource put org-01:plant --capacity 2MW
                    troth open org-02:peak --organization org-02 --target 2MW --deadline +1h --window +2h/1h
                    troth pledge org-02:peak before --resource org-01:plant --power 1MW
                    """ + readScript("procedure") + """
                    troth pledge org-02:peak after --resource org-01:plant --power 1MW
                    troth show org-02:peak --organization org-02
                    """);

            assertThat(output)
                    .containsSubsequence(
                            "can restore org-01:replica-2",
                            "key epoch 4 with replica-1, replica-4, replica-5",
                            "2 MW pledged");
        }
    }

    private static String readScript(String label) throws IOException {
        return String.join("", ManualRunner.readBlocks("docs/site-recovery.md", label));
    }
}
