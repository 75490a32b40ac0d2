package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.json.Json;
import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.fault.FaultInjector;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that gives up on a request while its replica is paused. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class AbandonedRequestTest {
    private final Cluster cluster;
    private final HttpTestClient admin;

    AbandonedRequestTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        admin = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_2);
    }

    @AfterEach
    void assertNoErrorLogged() throws IOException {
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @ParameterizedTest
    @CsvSource({"http1, HTTP_1_1, false", "http2, HTTP_2, false", "grpc, HTTP_2, false", "grpc, HTTP_2, true"})
    void putThatWaitedInAPausedReplicaDoesNotOverwriteALaterOne(
            String protocol, HttpVersion version, boolean hasVersion) throws Exception {
        String name = "derated-" + protocol + "-" + hasVersion;
        String path = "/v1/resources/" + name;
        ClusterReplica paused = cluster.getOrganization(PARTICIPANT).replicas().getLast();
        HttpTestClient pausedAdmin = HttpTestClient.connect(cluster, PARTICIPANT, 2, HttpClient.Version.HTTP_2);
        var put = PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(40));
        if (hasVersion) {
            put.setIfVersion(1);
        }

        try (var client = new RawClient(cluster, pausedAdmin, version);
                var faults = new FaultInjector(cluster)) {
            client.createRequest(HttpMethod.PUT, path, RawClient.JSON)
                    .send("{\"capacity_kw\": 20}")
                    .compose(HttpClientResponse::body)
                    .await();
            boolean isGrpc = protocol.equals("grpc");
            HttpClientRequest earlier = isGrpc
                    ? client.createGrpcRequest("PutResource")
                    : client.createRequest(HttpMethod.PUT, path, RawClient.JSON);

            faults.inject(Fault.Kind.PAUSE_LEADER, List.of(paused));
            earlier.end(
                            isGrpc
                                    ? RawClient.encodeFrame(
                                            /* compressed= */ false, put.build().toByteArray())
                                    : Buffer.buffer(Json.print(put.getTerms())))
                    .await();
            (version == HttpVersion.HTTP_2
                            ? earlier.cancel()
                            : earlier.connection().close())
                    .await();
            RawClient.waitUntil(() ->
                    admin.put(path, "{\"capacity_kw\": 10, \"if_version\": 1}").status() == 200);
            faults.recover();
            try (var monitor = new ClusterMonitor(cluster)) {
                monitor.awaitReady(List.of(paused), Duration.ofSeconds(60));
            }
            // The abandoned request has no response to wait for. It was queued before these two, and has no more steps.
            for (int count = 0; count < 2; count++) {
                RawClient.waitUntil(() -> pausedAdmin
                                .put(path + "-marker", "{\"capacity_kw\": 1}")
                                .status()
                        == 200);
            }
        }

        assertThat(admin.get(path).assertOk().get("capacity_kw").asLong()).isEqualTo(10);
    }
}
