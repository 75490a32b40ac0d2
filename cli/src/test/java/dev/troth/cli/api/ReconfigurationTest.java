package dev.troth.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.troth.cli.CommandRunner;
import dev.troth.cli.Main;
import dev.troth.cli.common.ExitStatus;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.StatusClient;
import dev.troth.node.deployment.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The API and the commands after a change of the CA or of a token. */
class ReconfigurationTest {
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
    void repeatedTokenCreationPrintsTheSecretThatWasLost() throws IOException {
        String command = "token create org-01:admin-2 --role admin";
        var closedOutput = new PrintWriter(Writer.nullWriter());
        closedOutput.close();
        Main.createCommandLine()
                .setOut(closedOutput)
                .execute((command + TIMEOUT + " --dir " + cluster.getDirectory()).split(" ", -1));
        assertThat(commands.run(command + " --subject other" + TIMEOUT).err()).contains("exists with another role");
        cluster.stop();
        assertThat(commands.run(command + " --timeout 1s").exitStatus()).isEqualTo(ExitStatus.UNKNOWN_RESULT);
        cluster.start();

        String secret = commands.succeed(command + TIMEOUT).strip();

        connectClient().withToken(secret).get("/v1/resources").assertOk();
        assertThat(cluster.getDirectory().resolve("pending-tokens")).isEmptyDirectory();
        assertThat(commands.run(command + TIMEOUT).err()).contains("exists with another role");
    }

    @Test
    void reportsAMemberWithAMalformedUrlAsDown() throws IOException {
        try (var client = new StatusClient(Files.readString(cluster.getCaFile()))) {
            for (String url : List.of("", "127.0.0.1:7400", "localhost:7400")) {
                assertThat(client.fetchStatus(url, "token").join().getWaitReason())
                        .contains("malformed");
                assertThat(client.scrubArchive(url, "token", Duration.ZERO)
                                .join()
                                .getWaitReason())
                        .contains("malformed");
            }
        }
    }

    @Test
    void servesTheCurrentCaAfterARotation() throws IOException {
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

        assertThat(federation.at("/organizations/0/ca_certificate").asText()).isEqualTo(currentCa);
    }

    @Test
    void usesTheSuccessorOfTheRevokedFirstTokenForClusterStatus() throws Exception {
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
        builder.environment().put("TROTH_ORGANIZATION", "org-01");
        waitForSuccess(() -> runProcess(builder));

        builder.environment().remove("TROTH_ORGANIZATION");
        // Without a named issuer, the successor is not sent. A replica may learn of the revocation late.
        waitForSuccess(() -> {
            String output = runProcess(builder).out();
            return new CommandRunner.Result(output.contains("is revoked") ? 0 : ExitStatus.FAILURE, output, "");
        });
    }

    private static CommandRunner.Result runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandRunner.Result(process.waitFor(), output, "");
    }

    private HttpTestClient connectClient() throws IOException {
        return HttpTestClient.connect(cluster, "org-01", 0, HttpClient.Version.HTTP_1_1);
    }

    private static void runOfflineCommand(String command) {
        CommandRunner.Result result = CommandRunner.runExactly(command);
        assertThat(result.exitStatus()).as("%s printed %s", command, result).isZero();
    }

    private static void waitForSuccess(Callable<CommandRunner.Result> command) throws Exception {
        CommandRunner.Result result = command.call();
        for (int count = 1; count < MAX_STATUS_ATTEMPT_COUNT && result.exitStatus() != 0; count++) {
            Thread.sleep(Duration.ofSeconds(1));
            result = command.call();
        }
        assertThat(result.exitStatus()).as("%s", result).isZero();
    }
}
