package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.protocol.json.Json;
import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.fault.FaultInjector;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.URI;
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
    private static final String JSON = "application/json";
    private static final String GRPC = "application/grpc";

    private final Cluster cluster;
    private final HttpTestClient admin;
    private final Vertx vertx = Vertx.vertx();

    /** Vert.x closes a client's connections once it is unreachable. */
    private HttpClientAgent client;

    AbandonedRequestTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        admin = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_2);
    }

    @AfterEach
    void closeClients() throws IOException {
        vertx.close().await();
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @ParameterizedTest
    @CsvSource({"http1, HTTP_1_1", "http2, HTTP_2", "grpc, HTTP_2"})
    void putThatWaitedInAPausedReplicaDoesNotOverwriteALaterOne(String protocol, HttpVersion version) throws Exception {
        String name = "derated-" + protocol;
        String path = "/v1/resources/" + name;
        ClusterReplica paused = cluster.getOrganization(PARTICIPANT).replicas().getLast();
        HttpClientConnection connection = connect(paused.getUrl(), new HttpClientOptions().setProtocolVersion(version));
        createRequest(connection, HttpMethod.PUT, path, JSON)
                .send("{\"capacity_kw\": 20}")
                .compose(HttpClientResponse::body)
                .await();
        HttpClientRequest earlier = protocol.equals("grpc")
                ? createRequest(connection, HttpMethod.POST, "/troth.v1.Troth/PutResource", GRPC)
                : createRequest(connection, HttpMethod.PUT, path, JSON);
        var put = PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(40))
                .build();

        try (var faults = new FaultInjector(cluster)) {
            faults.inject(Fault.Kind.PAUSE_LEADER, List.of(paused));
            earlier.end(protocol.equals("grpc") ? toGrpcFrame(put) : Buffer.buffer(Json.print(put.getTerms())))
                    .await();
            (version == HttpVersion.HTTP_2 ? earlier.cancel() : connection.close()).await();
            while (admin.put(path, "{\"capacity_kw\": 10}").status() != 200) {
                Thread.sleep(50);
            }
            faults.recover();
        }
        try (var monitor = new ClusterMonitor(cluster)) {
            monitor.awaitReady(List.of(paused), Duration.ofSeconds(60));
        }
        // The abandoned request has no response to wait for. It was queued before these two, and has no more steps.
        HttpTestClient resumed = HttpTestClient.connect(cluster, PARTICIPANT, 2, HttpClient.Version.HTTP_2);
        for (int count = 0; count < 2; count++) {
            while (resumed.put(path + "-marker", "{\"capacity_kw\": 1}").status() != 200) {
                Thread.sleep(50);
            }
        }

        assertThat(admin.get(path).assertOk().get("capacity_kw").asLong()).isEqualTo(10);
    }

    private HttpClientConnection connect(String url, HttpClientOptions options) {
        URI uri = URI.create(url);
        client = vertx.createHttpClient(options.setSsl(true)
                .setUseAlpn(true)
                .setTrustOptions(
                        new PemTrustOptions().addCertPath(cluster.getCaFile().toString())));
        return client.connect(new HttpConnectOptions().setHost(uri.getHost()).setPort(uri.getPort()))
                .await();
    }

    private HttpClientRequest createRequest(
            HttpClientConnection connection, HttpMethod method, String path, String contentType) {
        return connection
                .request(new RequestOptions()
                        .setMethod(method)
                        .setURI(path)
                        .putHeader("authorization", "Bearer " + admin.token())
                        .putHeader("content-type", contentType))
                .await()
                .exceptionHandler(_ -> {});
    }

    private static Buffer toGrpcFrame(Message message) {
        return Buffer.buffer()
                .appendByte((byte) 0)
                .appendInt(message.getSerializedSize())
                .appendBytes(message.toByteArray());
    }
}
