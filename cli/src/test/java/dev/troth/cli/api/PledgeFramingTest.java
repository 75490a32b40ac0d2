package dev.troth.cli.api;

import static dev.troth.cli.api.RawClient.encodeFrame;
import static dev.troth.cli.api.SharedCluster.HOME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResult;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Json;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each message of a pledge stream is either submitted or ends the stream, so a result's index names the right pledge. */
@ExtendWith(SharedCluster.class)
@Timeout(60)
class PledgeFramingTest {
    private final Cluster cluster;
    private final HttpTestClient admin;
    private final RawClient client;
    private final String name = "framing-" + UUID.randomUUID();

    private record Exchange(List<PledgeResult> results, String status, ApiError error) {}

    PledgeFramingTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        admin = HttpTestClient.connect(cluster, HOME, 2, HttpClient.Version.HTTP_2);
        client = new RawClient(cluster, admin, HttpVersion.HTTP_2);
    }

    @BeforeEach
    void openRound() {
        admin.put("/v1/resources/" + name, "{\"capacity_kw\": 1000}").assertOk();
        long deadlineMillis = System.currentTimeMillis() + 600_000;
        admin.put(
                        "/v1/rounds/" + name,
                        Json.print(RoundTerms.newBuilder()
                                .setTargetKw(1)
                                .setDeadlineMillis(deadlineMillis)
                                .setWindow(Window.newBuilder()
                                        .setStartMillis(deadlineMillis)
                                        .setEndMillis(deadlineMillis + 60_000))))
                .assertOk();
    }

    @AfterEach
    void cancelRound() throws IOException {
        client.close();
        admin.send("POST", "/v1/rounds/" + HOME + ":" + name + "/cancel", "").assertOk();
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "deflate"})
    void compressedBatchIsSubmitted(String encoding) throws IOException {
        Exchange exchange = exchange(
                encoding,
                encodeFrame(true, compress(encoding, encodeBatch("a"))),
                encodeFrame(false, encodeBatch("b")));

        assertThat(exchange.status()).isEqualTo("0");
        assertThat(exchange.results()).extracting(PledgeResult::getIndex).containsExactlyInAnyOrder(0L, 1L);
        assertThat(List.of(readStatus("a"), readStatus("b"))).containsOnly(200);
    }

    @Test
    void unknownEncodingIsUnimplemented() throws IOException {
        Exchange exchange =
                exchange("snappy", encodeFrame(true, encodeBatch("a")), encodeFrame(false, encodeBatch("b")));

        assertThat(exchange.status()).isEqualTo("12");
        assertThat(exchange.error().getMessage()).contains("grpc-encoding", "snappy");
        assertThat(readStatus("b")).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({
        "corrupt, deflate, grpc-encoding=deflate",
        "expanding, deflate, exceeds the limit",
        "undeclared, , compressed",
        "undeclared, identity, compressed",
        "malformed, , malformed",
        "unknown field, , unknown field",
        "long pledge, , 524288",
        "long frame, , exceeds the limit",
        "truncated, , ends inside"
    })
    void unreadableBatchEndsTheStreamAfterTheEarlierResults(
            String defect, @Nullable String encoding, String expectedMessagePart) throws IOException {
        Buffer later = encodeFrame(false, encodeBatch("later"));
        Buffer unreadable = switch (defect) {
            case "corrupt", "undeclared" -> encodeFrame(true, encodeBatch("unreadable"));
            case "expanding" -> encodeFrame(true, compress("deflate", new byte[5 << 20]));
            case "malformed" -> encodeFrame(false, new byte[] {10, 5});
            case "unknown field" -> encodeFrame(false, new byte[] {16, 1});
            case "long pledge" -> encodeFrame(false, encodeBatch("x".repeat(600_000)));
            case "long frame" -> encodeFrame(false, new byte[5 << 20]);
            default -> encodeFrame(false, new byte[1_000]).getBuffer(0, 10);
        };

        Exchange exchange = exchange(encoding, encodeFrame(false, encodeBatch("earlier")), unreadable, later);

        assertThat(exchange.results())
                .extracting(PledgeResult::getStatus)
                .containsExactly(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        assertThat(exchange.status()).isEqualTo("3");
        assertThat(exchange.error().getMessage()).contains(expectedMessagePart);
        assertThat(exchange.error().getRetryable()).isFalse();
        assertThat(readStatus("later")).isEqualTo(404);
    }

    @Test
    void batchOfSeveralSlicesNumbersItsPledgesConsecutively() throws IOException {
        Buffer batch = Buffer.buffer();
        // A name this long is invalid, so these pledges need no block.
        IntStream.range(0, 30).forEach(_ -> batch.appendBytes(encodeBatch("x".repeat(50_000))));

        Exchange exchange = exchange(
                null, encodeFrame(false, batch.appendBytes(encodeBatch("last")).getBytes()));

        assertThat(exchange.results()).hasSize(31);
        assertThat(exchange.results())
                .filteredOn(result -> !result.hasError())
                .extracting(PledgeResult::getIndex)
                .containsExactly(30L);
    }

    private byte[] encodeBatch(String suffix) {
        return PledgeBatch.newBuilder()
                .addPledges(SubmitPledgeRequest.newBuilder()
                        .setRoundId(HOME + ":" + name)
                        .setName(name + suffix)
                        .setTerms(PledgeTerms.newBuilder()
                                .setResource(HOME + ":" + name)
                                .setKw(1)))
                .build()
                .toByteArray();
    }

    private int readStatus(String suffix) {
        return admin.get("/v1/rounds/" + HOME + ":" + name + "/pledges/" + name + suffix)
                .status();
    }

    private static byte[] compress(String encoding, byte[] bytes) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (OutputStream output =
                encoding.equals("gzip") ? new GZIPOutputStream(compressed) : new DeflaterOutputStream(compressed)) {
            output.write(bytes);
        }
        return compressed.toByteArray();
    }

    private Exchange exchange(@Nullable String encoding, Buffer... frames) throws IOException {
        HttpClientRequest request = client.createGrpcRequest("StreamPledges");
        if (encoding != null) {
            request.putHeader("grpc-encoding", encoding);
        }
        Buffer sent = Buffer.buffer();
        Stream.of(frames).forEach(sent::appendBuffer);
        Future<Buffer> received = request.response().compose(HttpClientResponse::body);
        request.end(sent);
        Buffer body = received.await();
        List<PledgeResult> results = new ArrayList<>();
        for (int offset = 0, end; offset < body.length(); offset = end) {
            end = offset + 5 + body.getInt(offset + 1);
            results.addAll(
                    PledgeResultBatch.parseFrom(body.getBytes(offset + 5, end)).getResultsList());
        }
        HttpClientResponse response = request.response().await();
        MultiMap trailers = response.getHeader("grpc-status") != null ? response.headers() : response.trailers();
        String error = Objects.requireNonNullElse(trailers.get("troth-error-bin"), "");
        return new Exchange(
                results,
                trailers.get("grpc-status"),
                ApiError.parseFrom(Base64.getDecoder().decode(error)));
    }
}
