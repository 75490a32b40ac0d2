package dev.troth.cli;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.api.PythonClientTest;
import dev.troth.client.PledgeStream;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's admission, retirement and departure on real processes, beside clients that predate them. */
class FederationMembershipTest {
    private static final String PAGE = "docs/operations.md";

    @TempDir
    Path directory;

    private ManualRunner runner;

    private String exports;

    @Test
    void runningClientsFollowAnAdmissionAndARetirement() throws Exception {
        String setUp = ManualRunner.readBlocks(PAGE, "set-up").getFirst();
        exports = setUp.lines().findFirst().orElseThrow() + "\n";
        try (var opened = new ManualRunner(directory)) {
            runner = opened;
            runner.runScript(setUp + """
                    troth token create org-01:agent --role agent > agent.token
                    troth token create org-01:auditor --role auditor > auditor.token
                    troth resource put org-01:plant --capacity 10MW --agent agent
                    """);
            Cluster cluster = Cluster.open(runner.getClusterDirectory());
            Files.copy(cluster.getFederationFile(), directory.resolve("initial.json"));
            try (TrothClient agent = connectClient(cluster, "agent");
                    TrothClient streamingAgent = connectClient(cluster, "agent");
                    TrothClient auditor = connectClient(cluster, "auditor");
                    PledgeStream stream = streamingAgent.openPledgeStream()) {
                admitOrganization();
                assertThat(await(agent.submitPledge(createPledge("org-03:new", "called")))
                                .getStatus())
                        .isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
                assertThat(await(stream.submit(createPledge("org-03:new", "streamed")))
                                .isAccepted())
                        .isTrue();
                runScript("troth cancel org-03:new --organization org-03\n");
                assertThat(await(auditor.awaitOutcome("org-03:new")).getStatus())
                        .isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);

                retireOrganization();
                assertThat(await(agent.awaitOutcome("org-02:lost")).getStatus())
                        .isEqualTo(RoundStatus.ROUND_STATUS_ABANDONED);
            }
            assertThat(readRoundsInPython()).isEqualTo("ABORTED ABANDONED\n");
            assertThat(runScript("""
                    troth audit export org-02:lost --participant --output lost.bundle
                    troth audit verify lost.bundle --federation $TROTH_DIR/federation.json --allow-unsettled
                    troth organization leave org-01 --reason "end of the contract" --wait 2m
                    """)).contains("which ABANDONED it", "org-01 has left, and every peer has retired it");
            // Like org-02 in the manual, org-03 is not the default organization.
            assertThat(runScript("troth organization retire org-02 --organization org-03 --reason lost --force\n"
                            + ManualRunner.readBlocks(PAGE, "departure")
                                    .getFirst()
                                    .replace("org-02", "org-03")))
                    .contains("org-03 has left");
        }
    }

    private void admitOrganization() throws Exception {
        String admission = ManualRunner.readBlocks(PAGE, "procedure").stream()
                .filter(block -> block.contains("organization admit"))
                .findFirst()
                .orElseThrow();
        runScript(admission + """
                troth open org-03:new --organization org-03 --target 9MW --deadline +30m --window +1h/1h
                until troth show org-03:new; do sleep 1; done
                """);
    }

    private void retireOrganization() throws Exception {
        runScript("""
                troth open org-02:lost --organization org-02 --target 1MW --deadline +30m --window +1h/1h
                troth pledge org-02:lost held --resource org-01:plant --power 1MW
                """ + ManualRunner.readBlocks(PAGE, "retirement").getFirst());
    }

    private String readRoundsInPython() throws Exception {
        Files.writeString(directory.resolve("read.py"), """
                from troth import Client, Federation
                client = Client(Federation.load("initial.json"), "org-01", "%s", timeout=120)
                print(client.get_round("org-03:new")["status"], client.get_round("org-02:lost")["status"])
                """.formatted(readToken("agent")));
        return runScript("PYTHONPATH='%s' %s -B read.py\n"
                .formatted(ManualRunner.REPOSITORY.resolve("python"), PythonClientTest.findInterpreter()));
    }

    private String runScript(String script) throws IOException, InterruptedException {
        return runner.runScript(exports + script);
    }

    private String readToken(String name) throws IOException {
        return Files.readString(directory.resolve(name + ".token")).strip();
    }

    private TrothClient connectClient(Cluster cluster, String tokenName) throws IOException {
        ClusterOrganization organization = cluster.getOrganizations().getFirst();
        return TrothClient.newBuilder()
                .setUrls(organization.getUrls())
                .setOrganization(organization.id())
                .setToken(readToken(tokenName))
                .setFederation(cluster.getFederation())
                .setTimeout(Duration.ofMinutes(2))
                .build();
    }

    private static SubmitPledgeRequest createPledge(String roundId, String name) {
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .setTerms(PledgeTerms.newBuilder().setResource("org-01:plant").setKw(1_000))
                .build();
    }
}
