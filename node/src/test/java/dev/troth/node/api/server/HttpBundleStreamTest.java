package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.node.api.ApiMemory;
import dev.troth.proto.ApiError;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.StreamResetException;
import org.junit.jupiter.api.Test;

class HttpBundleStreamTest {
    @Test
    void resetsAFailedTransferWithAnErrorCode() {
        Vertx vertx = Vertx.vertx();
        try {
            int port = vertx.createHttpServer()
                    .requestHandler(HttpBundleStreamTest::failAfterFirstChunk)
                    .listen(0, "127.0.0.1")
                    .await()
                    .actualPort();
            HttpClient client = vertx.createHttpClient(new HttpClientOptions()
                    .setProtocolVersion(HttpVersion.HTTP_2)
                    .setHttp2ClearTextUpgrade(false));

            assertThatThrownBy(() -> client.request(HttpMethod.GET, port, "127.0.0.1", "/")
                            .compose(request -> request.send().compose(HttpClientResponse::body))
                            .await())
                    .isInstanceOfSatisfying(
                            StreamResetException.class,
                            reset -> assertThat(reset.getCode()).isEqualTo(2));
        } finally {
            vertx.close().await();
        }
    }

    // The stream does not use its HttpCall once the response head is written.
    @SuppressWarnings("NullAway")
    private static void failAfterFirstChunk(HttpServerRequest request) {
        var stream = new HttpBundleStream(null, request.response(), new ResponseQueue(new ApiMemory(), request));
        request.response().setChunked(true).write("chunk").onComplete(_ -> stream.end(ApiError.getDefaultInstance()));
    }
}
