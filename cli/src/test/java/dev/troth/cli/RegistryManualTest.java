package dev.troth.cli;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.Federation;
import dev.troth.proto.LeaseMetersRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/registry.md on real processes, and then clients whose federation file precedes all of it. */
class RegistryManualTest {
    private static final String PYTHON_CLIENT = """
            PYTHONPATH=%s /usr/bin/python3 - <<'END'
            import os, pathlib, troth
            directory = pathlib.Path(os.environ["TROTH_DIR"])
            token = (directory / "org-02/admin.token").read_text()
            client = troth.Client(troth.Federation.load("old.json"), "org-02", token, state_directory="state", timeout=300)
            client.registry.lease_meters("fleet", [f"home-{index}" for index in range(2500)])
            client.registry.release_meters("fleet", ["home-7"], remaining_kw=5000)
            fleet = client.put_resource("fleet", {"capacity_kw": 5000}, meter_ids=["extra"])
            print("python counts", fleet["meter_count"], "and lists", len(list(client.registry.list_meters("fleet"))))
            try:
                client.put_resource("copy", {"capacity_kw": 1}, meter_ids=["home-8"])
            except troth.ApiError as error:
                print("python gets", error)
            END
            """.formatted(ManualRunner.REPOSITORY.resolve("python"));

    @TempDir
    Path directory;

    @Test
    void membersCasAndMetersChangeWithoutARestart() throws Exception {
        try (var runner = new ManualRunner(directory)) {
            String variables = "export TROTH_DIR=/tmp/troth-grid\n";
            runner.runScript(readScript("set-up") + "cp $TROTH_DIR/federation.json old.json");
            List<Long> processIds = listProcessIds(runner);

            String output = runner.runScript(variables
                    + readScript("members")
                    + readScript("ca-rotation")
                    + readScript("meters")
                    + PYTHON_CLIENT);

            assertThat(output)
                    .containsSubsequence(
                            "admit org-03",
                            "too few signatures: 1 of the 3",
                            "SUSPENDED",
                            "org-02 has replaced its CA",
                            "is leased to resource org-02:plant",
                            "org-03:plant has leased meter",
                            "python counts 2500 and lists 2500",
                            // After a retried attempt, the SDK quotes the conflict in an unknown result.
                            "ID_CONFLICT: meter home-8 is leased to resource org-02:fleet");
            assertThat(listProcessIds(runner)).containsAll(processIds);
            var commands = new CommandRunner(runner.getClusterDirectory());
            assertThat(commands.run("registry submit "
                                    + runner.getClusterDirectory().resolve("change.json"))
                            .err())
                    .contains("the change is a replay");
            checkImport(commands);
            commands.succeed("open org-03:peak --target 1MW --deadline +1h --window +2h/1h");
            checkJavaClient(Cluster.open(runner.getClusterDirectory()));
        }
    }

    private void checkImport(CommandRunner commands) throws IOException {
        String sheet = "name,capacity_kw,meter_ids\nfirst,5,a;b\nsecond,5,";
        Path file = Files.writeString(directory.resolve("resources.csv"), sheet + "home-9");
        String command = "resource import " + file + " --organization org-03";
        assertThat(commands.run(command).err())
                .containsSubsequence("second: ", "ID_CONFLICT: meter home-9 is leased to resource org-02:fleet");
        assertThat(commands.succeed("resource list --organization org-03")).doesNotContain("first");

        Files.writeString(file, sheet + "c");
        commands.succeed(command);
        assertThat(commands.succeed("resource show org-03:first")).contains("Leased meters: 2");
    }

    private void checkJavaClient(Cluster cluster) {
        try (TrothClient client = TrothClient.newBuilder()
                .setFederation(Json.readFile(directory.resolve("old.json"), Federation.newBuilder())
                        .build())
                .setOrganization("org-02")
                .setToken(cluster.getOrganization("org-02").adminToken())
                .setStateDirectory(directory.resolve("state"))
                .setTimeout(Duration.ofMinutes(5))
                .build()) {
            await(client.getRegistryClient()
                    .leaseMeters(LeaseMetersRequest.newBuilder()
                            .setName("fleet")
                            .addAllMeterIds(IntStream.range(0, 6_000)
                                    .mapToObj(index -> "home-" + index)
                                    .toList())
                            .build()));
            assertThat(await(client.getResourceOrEmpty("fleet")).getMeterCount())
                    .isEqualTo(6_001);
            assertThat(await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                                    .setRoundId("org-03:peak")
                                    .setName("p")
                                    .setTerms(PledgeTerms.newBuilder()
                                            .setResource("org-02:fleet")
                                            .setKw(1_000))
                                    .build()))
                            .getStatus())
                    .isEqualTo(PLEDGE_STATUS_ACCEPTED);
        }
    }

    private static List<Long> listProcessIds(ManualRunner runner) {
        return Cluster.open(runner.getClusterDirectory()).getReplicas().stream()
                .map(replica -> replica.findProcess().orElseThrow().pid())
                .toList();
    }

    private static String readScript(String label) throws IOException {
        return String.join("", ManualRunner.readBlocks("docs/registry.md", label));
    }
}
