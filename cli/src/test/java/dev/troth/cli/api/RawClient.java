package dev.troth.cli.api;

import dev.troth.node.deployment.Cluster;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Sends exact bytes to one replica, and reads a response only when it is told to. */
final class RawClient implements AutoCloseable {
    static final String GRPC = "application/grpc";
    static final String JSON = "application/json";

    /** The cost of the scrape that reads the gauge. */
    static final int IDLE_BYTES = 8 << 10;

    private final Vertx vertx = Vertx.vertx();
    private final HttpTestClient target;
    private final HttpClientAgent client;

    RawClient(Cluster cluster, HttpTestClient target, HttpVersion version) {
        this.target = target;
        client = vertx.createHttpClient(
                new HttpClientOptions()
                        .setProtocolVersion(version)
                        .setUseAlpn(true)
                        .setReceiveBufferSize(64 << 10)
                        // An unread stream must not exhaust the window of the others.
                        .setHttp2ConnectionWindowSize(1 << 30)
                        .setTrustOptions(new PemTrustOptions()
                                .addCertPath(cluster.getCaFile().toString())),
                new PoolOptions().setHttp1MaxSize(1_000));
    }

    HttpClientRequest createRequest(HttpMethod method, String path, String contentType) {
        return client.request(new RequestOptions()
                        .setMethod(method)
                        .setAbsoluteURI(target.url() + path)
                        .putHeader("authorization", "Bearer " + target.token())
                        .putHeader("content-type", contentType))
                .await()
                .exceptionHandler(_ -> {});
    }

    HttpClientRequest createGrpcRequest(String methodName) {
        return createRequest(HttpMethod.POST, "/troth.v1.Troth/" + methodName, GRPC);
    }

    /** Returns the HTTP status, or the gRPC status of a call that was refused. */
    static String getStatus(HttpClientResponse response) {
        return Objects.requireNonNullElse(response.getHeader("grpc-status"), "" + response.statusCode());
    }

    static Buffer encodeFrame(boolean compressed, byte[] payload) {
        return Buffer.buffer()
                .appendByte((byte) (compressed ? 1 : 0))
                .appendInt(payload.length)
                .appendBytes(payload);
    }

    static long readAdmittedBytes(HttpTestClient client) {
        String prefix = "troth_admitted_bytes ";
        return client.get("/metrics")
                .getText()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
                .findFirst()
                .orElseThrow();
    }

    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        vertx.close().await();
    }
}
