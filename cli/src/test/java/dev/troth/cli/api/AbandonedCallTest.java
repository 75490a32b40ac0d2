package dev.troth.cli.api;

import static dev.troth.cli.api.RawClient.IDLE_BYTES;
import static dev.troth.cli.api.RawClient.JSON;
import static dev.troth.cli.api.RawClient.encodeFrame;
import static dev.troth.cli.api.RawClient.readAdmittedBytes;
import static dev.troth.cli.api.RawClient.waitUntil;
import static dev.troth.cli.api.SharedCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.protocol.json.Json;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that does not read its responses, or that closes its calls. */
@ExtendWith(SharedCluster.class)
@Timeout(60)
class AbandonedCallTest {
    private static final int SHARE_BYTES = 64 << 20;

    private final Cluster cluster;
    private final HttpTestClient admin;

    AbandonedCallTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        admin = HttpTestClient.connect(cluster, HOME, 1, HttpClient.Version.HTTP_2);
    }

    @AfterEach
    void assertNoErrorLogged() throws IOException {
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @ParameterizedTest
    @CsvSource({"http1, HTTP_1_1, 429", "http2, HTTP_2, 429", "grpc, HTTP_2, 8"})
    void unreadResponsesAreLimitedToTheTokensShareAndReleasedOnDisconnect(
            String protocol, HttpVersion version, String expectedStatus) throws InterruptedException {
        for (int index = 0; index < 12; index++) {
            admin.put("/v1/resources/unread-" + index, Json.print(FlowControlTest.createLargeTerms()))
                    .assertOk();
        }
        byte[] listing = ListResourcesRequest.newBuilder()
                .setAfter("unread-")
                .setLimit(8)
                .build()
                .toByteArray();
        HttpTestClient reader = createToken("unread-" + protocol, "AUDITOR");

        try (var client = new RawClient(cluster, reader, version)) {
            String status = "200";
            for (int count = 0; count < 100 && status.equals("200"); count++) {
                boolean isGrpc = protocol.equals("grpc");
                HttpClientRequest request = isGrpc
                        ? client.createGrpcRequest("ListResources")
                        : client.createRequest(HttpMethod.GET, "/v1/resources?after=unread-&limit=8", JSON);
                Future<String> head = request.response()
                        .map(response -> RawClient.getStatus(response.pause().exceptionHandler(_ -> {})));
                request.end(isGrpc ? encodeFrame(false, listing) : Buffer.buffer())
                        .await();
                status = head.await();
            }

            assertThat(status).isEqualTo(expectedStatus);
            assertThat(readAdmittedBytes(admin)).isBetween(SHARE_BYTES / 4L, (long) SHARE_BYTES);
            reader.get("/v1/status").assertOk();
            admin.get("/v1/resources/unread-0").assertOk();
        }

        waitUntil(() -> readAdmittedBytes(admin) == IDLE_BYTES);
    }

    /** The timeout is shorter than the polls' wait, whose end would release their charges too. */
    @ParameterizedTest
    @CsvSource({"http1, HTTP_1_1", "http2, HTTP_2", "grpc, HTTP_2"})
    @Timeout(50)
    void closedPollsReleaseTheirCharge(String protocol, HttpVersion version) throws InterruptedException {
        byte[] poll =
                ListEffectsRequest.newBuilder().setWaitMillis(60_000).build().toByteArray();
        try (var client = new RawClient(cluster, createToken("polls-" + protocol, "AGENT"), version)) {
            List<HttpClientRequest> requests = new ArrayList<>();
            for (int count = 0; count < 20; count++) {
                boolean isGrpc = protocol.equals("grpc");
                requests.add(
                        isGrpc
                                ? client.createGrpcRequest("ListEffects")
                                : client.createRequest(HttpMethod.GET, "/v1/effects?wait=PT60S", JSON));
                requests.getLast()
                        .end(isGrpc ? encodeFrame(false, poll) : Buffer.buffer())
                        .await();
            }
            waitUntil(() -> readAdmittedBytes(admin) > 20 * IDLE_BYTES);

            requests.forEach(request -> (version == HttpVersion.HTTP_2
                            ? request.cancel()
                            : request.connection().close())
                    .await());

            waitUntil(() -> readAdmittedBytes(admin) == IDLE_BYTES);
        }
        assertThat(admin.get("/metrics").getText()).contains("code=\"CANCELLED\",method=\"ListEffects\"");
    }

    @Test
    void connectionWithTooManyUnfinishedCallsIsClosed() throws InterruptedException {
        HttpTestClient opener = createToken("unfinished", "AGENT");
        var closedCount = new AtomicInteger();
        // The first connection is within its share, and the second exceeds what that leaves.
        try (var first = new RawClient(cluster, opener, HttpVersion.HTTP_2);
                var second = new RawClient(cluster, opener, HttpVersion.HTTP_2)) {
            for (RawClient client : List.of(first, second)) {
                for (int count = 0; count < 9_000 && closedCount.get() == 0; count++) {
                    HttpClientRequest request = client.createGrpcRequest("GetStatus");
                    request.connection().closeHandler(_ -> closedCount.incrementAndGet());
                    request.setChunked(true).writeHead().otherwiseEmpty().await();
                }
            }

            waitUntil(() -> closedCount.get() > 0);
            assertThat(closedCount).hasValue(1);
            opener.get("/v1/status").assertOk();
        }
    }

    private HttpTestClient createToken(String name, String role) {
        return admin.withToken(admin.put("/v1/tokens/" + name, "{\"role\": \"" + role + "\"}")
                .assertOk()
                .get("secret")
                .asText());
    }
}
