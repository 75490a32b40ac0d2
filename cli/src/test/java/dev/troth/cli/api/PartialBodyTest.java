package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.http.HttpClient;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that starts many large requests and finishes none. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class PartialBodyTest {
    private static final int REQUEST_COUNT = 14;
    private static final int SENT_BYTES = 3 << 20;
    private static final int SHARE_BYTES = 32 << 20;

    /** The cost of the scrape that reads the gauge. */
    private static final int IDLE_BYTES = 8 << 10;

    private final Cluster cluster;
    private final HttpTestClient admin;
    private final Vertx vertx = Vertx.vertx();

    PartialBodyTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        admin = HttpTestClient.connect(cluster, PARTICIPANT, 1, HttpClient.Version.HTTP_2);
    }

    @AfterEach
    void closeClients() throws IOException {
        vertx.close().await();
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @ParameterizedTest
    @CsvSource({
        "http1,  HTTP_1_1, PUT,  /v1/resources/partial,         application/json, 429",
        "http2,  HTTP_2,   PUT,  /v1/resources/partial,         application/json, 429",
        "unary,  HTTP_2,   POST, /troth.v1.Troth/PutResource,   application/grpc, 8",
        "stream, HTTP_2,   POST, /troth.v1.Troth/StreamPledges, application/grpc, 8"
    })
    void partialBodiesAreLimitedToTheTokensShareAndReleasedOnDisconnect(
            String name, HttpVersion version, String method, String path, String contentType, String expectedStatus)
            throws InterruptedException {
        String secret = admin.put("/v1/tokens/partial-" + name, "{\"role\": \"ADMIN\"}")
                .assertOk()
                .get("secret")
                .asText();
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.valueOf(method))
                .setAbsoluteURI(admin.url() + path)
                .putHeader("authorization", "Bearer " + secret)
                .putHeader("content-type", contentType);
        HttpClientAgent client = createClient(version);
        Queue<String> statuses = new ConcurrentLinkedQueue<>();

        for (int index = 0; index < REQUEST_COUNT; index++) {
            sendPartialBody(client.request(options).await(), statuses);
        }

        waitUntil(() -> statuses.size() >= REQUEST_COUNT - SHARE_BYTES / SENT_BYTES);
        assertThat(statuses).containsOnly(expectedStatus);
        assertThat(readAdmittedBytes())
                .isBetween((double) SENT_BYTES, SHARE_BYTES + (REQUEST_COUNT + 1.0) * IDLE_BYTES);
        admin.put("/v1/resources/" + name, "{\"capacity_kw\": 1}" + " ".repeat(SENT_BYTES))
                .assertOk();

        client.close().await();
        waitUntil(() -> readAdmittedBytes() == IDLE_BYTES);
    }

    private HttpClientAgent createClient(HttpVersion version) {
        return vertx.createHttpClient(
                new HttpClientOptions()
                        .setProtocolVersion(version)
                        .setUseAlpn(true)
                        .setTrustOptions(new PemTrustOptions()
                                .addCertPath(cluster.getCaFile().toString())),
                new PoolOptions().setHttp1MaxSize(REQUEST_COUNT));
    }

    /** The body starts with the prefix of a gRPC message that is one byte longer than what follows. */
    private static void sendPartialBody(HttpClientRequest request, Queue<String> statuses) {
        request.exceptionHandler(_ -> {}).response().onSuccess(response -> {
            response.exceptionHandler(_ -> {});
            statuses.add(response.statusCode() == 200 ? response.getHeader("grpc-status") : "" + response.statusCode());
        });
        request.setChunked(true)
                .write(Buffer.buffer()
                        .appendByte((byte) 0)
                        .appendInt(SENT_BYTES + 1)
                        .appendBytes(new byte[SENT_BYTES]))
                .otherwiseEmpty()
                .await();
    }

    private double readAdmittedBytes() {
        String prefix = "troth_admitted_bytes ";
        return admin.get("/metrics")
                .getText()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }
}
