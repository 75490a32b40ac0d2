package dev.troth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Of three organizations of real processes, the first is lost and the third leaves. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RetirementCommandTest {
    @TempDir
    Path directory;

    @Test
    void retiresALostOrganizationFromItsBackupAndLetsAnotherLeave() throws Exception {
        try (var temporary = TemporaryCluster.create(new ClusterSpec(3, List.of(3)))) {
            Cluster cluster = temporary.getCluster();
            cluster.start();
            var commands = new CommandRunner(cluster.getDirectory());
            Path copy = directory.resolve("copy");
            Thread follower = Thread.ofPlatform()
                    .daemon()
                    .start(() ->
                            commands.run("backup create " + copy + " --follow --organization org-02 --timeout 2s"));
            commands.succeed("resource put org-02:plant --capacity 100MW");
            for (String name : List.of("decided", "undecided")) {
                commands.succeed("open org-01:" + name + " --target 1MW --deadline +30m --window +1h/1h");
                commands.succeed("pledge org-01:" + name + " " + name + " --resource org-02:plant --power 30MW");
            }
            assertThat(commands.run("organization retire org-01 --organization org-03 --no-backup --reason typo")
                            .err())
                    .contains("org-01 is reachable");

            commands.succeed("cluster stop --only org-02");
            commands.succeed("replica rotate-key " + cluster.getDirectory().resolve("org-01/replica-1"));
            commands.succeed("cancel org-01:decided");
            commands.succeed("backup create " + directory.resolve("backup") + " --organization org-01");
            commands.succeed("cluster stop --only org-01");
            commands.succeed("cluster start --only org-02");
            commands.succeed("backup extract-messages %s --output %s"
                    .formatted(directory.resolve("backup"), directory.resolve("messages")));
            String retire = "organization retire org-01 --organization org-02 --reason flood --messages "
                    + directory.resolve("messages");
            assertThat(commands.run(retire + "/org-03.json").err()).contains("not from org-01 to org-02");
            assertThat(commands.succeed(retire + "/org-02.json")).contains("org-02 retired org-01");
            commands.succeed(retire + "/org-02.json");

            assertThat(commands.succeed("watch org-01:decided --organization org-02"))
                    .contains("ABORTED: CANCELLED");
            assertThat(commands.succeed("watch org-01:undecided --organization org-02"))
                    .contains("ABANDONED: the outcome is unknown", "30 MW stay consumed");
            assertThat(commands.succeed("rounds --decided --organization org-02"))
                    .containsPattern("org-01:undecided +ABANDONED .* unknown ");
            checkParticipantBundles(commands, copy);
            follower.interrupt();
            follower.join();
            checkIndexedExport(commands, copy);
            assertThat(commands.succeed("rounds --organization org-02")).doesNotContain("org-01:");
            assertThat(commands.run("pledge org-01:undecided late --resource org-02:plant --power 1MW")
                            .err())
                    .contains("is retired");

            commands.succeed("organization retire org-01 --organization org-03 --no-backup --reason flood");
            commands.succeed("open org-03:last --target 1MW --deadline +30m --window +1h/1h");
            String leave = "organization leave org-03 --organization org-03 --reason merger";
            assertThat(commands.run(leave).out()).contains("waits for the settlement of round org-03:last");
            commands.succeed("cancel org-03:last");
            assertThat(commands.succeed(leave + " --wait 2m")).contains("has left");
            commands.succeed("cluster stop --only org-02,org-03");
            commands.succeed("cluster start --only org-02");

            assertThat(commands.succeed("replica status --organization org-02 --wait 1m"))
                    .contains("0/0", "retired org-01, org-03");
            commands.succeed("cluster stop");
            commands.succeed("audit cross-check");
        }
    }

    /** The backup in {@code copy} has followed org-02 through an outage, and is still being written. */
    private void checkParticipantBundles(CommandRunner commands, Path copy) throws InterruptedException {
        while (!commands.run(createExport("undecided", "copied") + " --archive " + copy.resolve("archive"))
                .out()
                .contains("is ABANDONED")) {
            Thread.sleep(100);
        }
        for (String name : List.of("decided", "undecided")) {
            commands.succeed(createExport(name, name) + " --organization org-02");
        }
        assertCopyMatches(commands, "undecided");
        assertThat(commands.succeed("audit verify " + directory.resolve("decided")))
                .contains("aborted on cancellation at participant org-02");
        assertThat(commands.succeed("audit explain " + directory.resolve("undecided")))
                .contains("proven: org-02 abandoned the round");
    }

    /** The bundle needs the key history of org-01, and so the index's epoch ends. */
    private void checkIndexedExport(CommandRunner commands, Path copy) throws IOException {
        String export = createExport("decided", "copied") + " --archive " + copy.resolve("archive");
        Files.writeString(copy.resolve("round-index/CURRENT"), "damaged");
        assertThat(commands.run(export).err()).contains("without its index");
        assertCopyMatches(commands, "decided");

        commands.succeed("backup create " + copy + " --organization org-02");
        Files.delete(directory.resolve("copied"));
        assertThat(commands.run(export).err()).isEmpty();
        assertCopyMatches(commands, "decided");

        // Only an export that uses the index avoids the first block.
        try (var segment = new RandomAccessFile(
                copy.resolve("archive/blocks-0000000000000000001.log").toFile(), "rw")) {
            segment.write(new byte[8]);
        }
        String unknownExport = createExport("unknown", "copied") + " --archive " + copy.resolve("archive");
        assertThat(commands.run(unknownExport).err()).contains("has no round org-01:unknown");
    }

    /** Replicas hold different signatures, so the files may differ. */
    private void assertCopyMatches(CommandRunner commands, String fileName) {
        assertThat(commands.succeed("audit explain " + directory.resolve("copied")))
                .isEqualTo(commands.succeed("audit explain " + directory.resolve(fileName)));
    }

    private String createExport(String roundName, String fileName) {
        return "audit export org-01:" + roundName + " --participant --output " + directory.resolve(fileName);
    }
}
