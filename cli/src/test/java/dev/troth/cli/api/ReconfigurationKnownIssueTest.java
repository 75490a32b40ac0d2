package dev.troth.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.troth.cli.CommandRunner;
import dev.troth.cli.Main;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.KeySet;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Open faults after a change of members, CA or admin token. Each test passes only while its fault exists. */
@Tag("known-issue")
class ReconfigurationKnownIssueTest {
    private static final String TIMEOUT = " --timeout 2m";

    /** A replica's status can lag behind a change, or time out on a busy machine. */
    private static final int MAX_STATUS_ATTEMPT_COUNT = 60;

    @AutoClose
    private TemporaryCluster temporary;

    private Cluster cluster;
    private CommandRunner commands;

    @BeforeEach
    void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)));
        cluster = temporary.getCluster();
        cluster.start();
        commands = new CommandRunner(cluster.getDirectory());
    }

    @Test
    void acceptsAMemberUrlWithoutASchemeAndThenFailsReplicaCommands() throws Exception {
        HttpTestClient client = connectClient();
        KeySet.Builder keySet = cluster.getFederation().getOrganizations(0).getKeySet().toBuilder()
                .setEpoch(1);
        keySet.getMembersBuilder(2).setUrl(keySet.getMembers(2).getUrl().replace("https://", ""));

        // Expected failure: the put should get status 400, or the command should still list the members.
        client.put("/v1/key-set", Json.print(keySet)).assertOk();
        waitForFailure(
                () -> commands.run("replica status --organization org-01" + TIMEOUT),
                "Illegal character in scheme name");
    }

    @Test
    void servesTheDroppedCaAfterARotation() throws IOException {
        Path organization = cluster.getDirectory().resolve("org-01");
        String droppedCa = cluster.getFederation().getOrganizations(0).getCaCertificate();
        String updateCommand =
                "federation update-ca " + cluster.getFederationFile() + " " + organization.resolve("organization.json");
        connectClient().get("/v1/federation").assertOk();
        cluster.stop();
        runOfflineCommand("organization rotate-ca " + organization);
        runOfflineCommand(updateCommand);
        cluster.getReplicas()
                .forEach(replica -> runOfflineCommand(
                        "replica renew-tls " + replica.getDirectory().path()));
        runOfflineCommand("organization rotate-ca " + organization + " --finish");
        runOfflineCommand(updateCommand);
        String currentCa = Files.readString(organization.resolve("ca.pem"));
        assertThat(currentCa).doesNotContain(droppedCa);
        Files.writeString(cluster.getCaFile(), currentCa);
        Cluster.open(cluster.getDirectory()).start();

        JsonNode federation = connectClient().get("/v1/federation").assertOk();

        // Expected failure: ca_certificate should equal currentCa.
        assertThat(federation.at("/organizations/0/ca_certificate").asText()).isEqualTo(droppedCa);
    }

    @Test
    void usesTheRevokedFirstTokenForClusterStatus() throws Exception {
        String secret = commands.succeed("token create org-01:admin-2 --role admin" + TIMEOUT)
                .strip();
        connectClient().withToken(secret).send("DELETE", "/v1/tokens/admin", "").assertOk();
        var builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "cluster",
                        "status",
                        "--dir",
                        cluster.getDirectory().toString())
                .redirectErrorStream(true);
        builder.environment().put("TROTH_TOKEN", secret);

        // Expected failure: the command should use TROTH_TOKEN, and exit with 0.
        waitForFailure(
                () -> {
                    Process process = builder.start();
                    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
                    return new CommandRunner.Result(process.waitFor(), output, "");
                },
                "token admin is revoked");
    }

    private HttpTestClient connectClient() throws IOException {
        return HttpTestClient.connect(cluster, "org-01", 0, HttpClient.Version.HTTP_1_1);
    }

    private static void runOfflineCommand(String command) {
        CommandRunner.Result result = CommandRunner.runExactly(command);
        assertThat(result.exitStatus()).as("%s printed %s", command, result).isZero();
    }

    private static void waitForFailure(Callable<CommandRunner.Result> command, String message) throws Exception {
        CommandRunner.Result result = command.call();
        for (int count = 1;
                count < MAX_STATUS_ATTEMPT_COUNT && !(result.out() + result.err()).contains(message);
                count++) {
            Thread.sleep(Duration.ofSeconds(1));
            result = command.call();
        }
        assertThat(result.out() + result.err()).contains(message);
        assertThat(result.exitStatus()).isOne();
    }
}
