package dev.troth.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.CommandRunner;
import dev.troth.node.deployment.Cluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open faults that leave the cluster usable. Each test passes only while its fault exists. */
@Tag("known-issue")
@ExtendWith(SharedCluster.class)
class ApiKnownIssueTest {
    private final HttpTestClient client;
    private final CommandRunner commands;

    ApiKnownIssueTest(Cluster cluster) throws IOException {
        client = HttpTestClient.connect(cluster, SharedCluster.HOME, 0, HttpClient.Version.HTTP_1_1);
        commands = new CommandRunner(cluster.getDirectory());
    }

    @Test
    void refusesARepeatedTokenCreation() {
        String command = "token create org-01:repeated-creation --role agent --timeout 2m";
        commands.succeed(command);

        CommandRunner.Result result = commands.run(command);

        // Expected failure: a caller that lost the first result should get a valid secret from the repeat.
        assertThat(result.exitStatus()).isOne();
        assertThat(result.err()).contains("ID_CONFLICT");
        assertThat(result.out()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {".", ".."})
    void cannotRevokeATokenWithADotSegmentNameOverHttp(String name) {
        commands.succeed("token create org-01:" + name + " --role agent --timeout 2m");

        var response = client.send("DELETE", "/v1/tokens/" + name.replace(".", "%2E"), "");

        // Expected failure: the creation should be refused, or the status should be 200.
        assertThat(response.status()).isEqualTo(404);
        commands.succeed("token revoke org-01:" + name + " --timeout 2m");
    }

    @Test
    void refusesAnHttp10HealthCheck() throws IOException {
        URI url = URI.create(client.url());
        try (Socket socket = client.http().sslContext().getSocketFactory().createSocket(url.getHost(), url.getPort());
                var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream().write("GET /health/ready HTTP/1.0\r\n\r\n".getBytes(UTF_8));

            // Expected failure: the status should be 200.
            assertThat(reader.readLine()).contains(" 501 ");
        }
    }

    @Test
    void hasNoMetricForTheExpiryOfCertificates() {
        client.get("/v1/status").assertOk();
        var response = client.get("/metrics");

        assertThat(response.status()).isEqualTo(200);
        // Expected failure: a metric should report when the replica's and the CA's certificates expire.
        assertThat(response.getText()).contains("\ntroth_").doesNotContainPattern("(?m)^troth_\\w*(expir|not_after)");
    }
}
