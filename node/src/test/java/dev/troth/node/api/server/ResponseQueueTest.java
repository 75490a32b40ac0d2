package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.ApiMemory;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client that sends requests and reads nothing. */
@Timeout(60)
class ResponseQueueTest {
    private static final String REQUEST = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";

    private final Vertx vertx = Vertx.vertx();
    private final ApiMemory memory = new ApiMemory();
    private final CompletableFuture<Long> heldBytesAtFailure = new CompletableFuture<>();

    @AfterEach
    void closeServer() {
        vertx.close().await();
    }

    @Test
    void writeThatTimesOutClosesTheConnectionAndReleasesItsCharge() throws IOException {
        try (Socket _ = sendRequest(16 << 20, Duration.ofMillis(100))) {
            assertThat(heldBytesAtFailure.join()).isZero();
        }
    }

    @Test
    void http2StreamThatIsNotReadTimesOut() {
        int port = startServer(16 << 20, Duration.ofMillis(100));
        HttpClient client = vertx.createHttpClient(
                new HttpClientOptions().setProtocolVersion(HttpVersion.HTTP_2).setHttp2ClearTextUpgrade(false));

        client.request(HttpMethod.GET, port, "127.0.0.1", "/").onSuccess(request -> {
            request.response().onSuccess(HttpClientResponse::pause);
            request.end();
        });

        assertThat(heldBytesAtFailure.join()).isZero();
        client.close().await();
    }

    @Test
    void smallResponsesBeyondTheShareCloseTheConnection() throws IOException {
        memory.chargeSmallResponse("host 127.0.0.1", 32 << 20);

        try (Socket socket = sendRequest(1, Duration.ofMinutes(10))) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            assertThat(heldBytesAtFailure.join()).isEqualTo(32 << 20);
        }
    }

    private int startServer(int responseBytes, Duration writeTimeout) {
        return vertx.createHttpServer()
                .requestHandler(request -> new ResponseQueue(memory, request, _ -> writeTimeout)
                        .write(
                                responseBytes,
                                null,
                                () -> request.response().end(Buffer.buffer(new byte[responseBytes])))
                        .onFailure(_ -> heldBytesAtFailure.complete(memory.getUsedBytes())))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    private Socket sendRequest(int responseBytes, Duration writeTimeout) throws IOException {
        int port = startServer(responseBytes, writeTimeout);
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.getOutputStream().write(REQUEST.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }
}
