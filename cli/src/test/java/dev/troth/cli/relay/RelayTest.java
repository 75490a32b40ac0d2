package dev.troth.cli.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.relay.RecordingEndpoint.Request;
import dev.troth.node.deployment.TrustManagers;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.protocol.ApiException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The relay between a scripted feed of three pages and an HTTPS endpoint. */
class RelayTest {
    private static final String OLD_SECRET = "whsec_" + Base64.getEncoder().encodeToString(new byte[24]);
    private static final String NEW_SECRET = "whsec_" + "abcd".repeat(16);
    private static final List<String> ALL_ENTRIES =
            List.of("a0", "b0", "n0é", "w0", "a1", "b1", "n1é", "w1", "a2", "b2", "n2é", "w2");

    @TempDir
    Path directory;

    private final List<String> warnings = new ArrayList<>();
    private RecordingEndpoint endpoint;
    private Path cursorPath;

    @BeforeEach
    void startEndpoint() throws Exception {
        endpoint = new RecordingEndpoint();
        cursorPath = directory.resolve("cursor");
        Files.writeString(directory.resolve("secret"), "\uFEFF" + OLD_SECRET + " \r\n\r\n" + NEW_SECRET);
    }

    @AfterEach
    void stopEndpoint() {
        endpoint.close();
    }

    @Test
    void repeatsARefusedMessageBeforeTheNextAndSignsWithEverySecret() throws Exception {
        Queue<Integer> statuses = new ArrayDeque<>(List.of(200, 503, RecordingEndpoint.NO_ANSWER, 307, 400, 200, 202));
        endpoint.statusSelector = _ -> statuses.remove();

        postFeed(RelayTest::readPage, false);

        assertThat(listAcceptedEntries()).isEqualTo(ALL_ENTRIES);
        List<String> messageIds = endpoint.requests.stream()
                .map(request -> request.headers().getFirst("webhook-id"))
                .toList();
        assertThat(messageIds.subList(1, 6)).containsOnly(messageIds.get(1));
        assertThat(messageIds.stream().distinct()).hasSize(3);
        for (Request request : endpoint.requests) {
            assertThat(request.isSignedWith(OLD_SECRET) && request.isSignedWith(NEW_SECRET))
                    .isTrue();
            assertThat(request.isSignedWith("whsec_" + "dcba".repeat(8))).isFalse();
        }
        assertThat(warnings).anyMatch(warning -> warning.contains("status=307, a redirect"));
    }

    @Test
    void resumesAtTheFirstPageThatWasNotAcceptedWhole() throws Exception {
        endpoint.statusSelector = request ->
                listEntries(request).size() > 2 ? 413 : listEntries(request).contains("w1") ? 410 : 204;
        assertThatThrownBy(() -> postFeed(RelayTest::readPage, false)).hasMessageContaining("410");
        assertThat(listAcceptedEntries()).isEqualTo(ALL_ENTRIES.subList(0, 6));

        endpoint.acceptedRequests.clear();
        endpoint.statusSelector = request -> listEntries(request).size() > 1 ? 413 : 204;
        postFeed(RelayTest::readPage, false);
        postFeed(RelayTest::readPage, false);

        assertThat(listAcceptedEntries()).isEqualTo(ALL_ENTRIES.subList(4, 12));
    }

    @Test
    void announcesAResetAndStartsAgainIfTheCursorIsRefused() throws Exception {
        Files.writeString(cursorPath, "org-02\nabandoned\n");

        postFeed(RelayTest::readPage, false);

        assertThat(endpoint.requests)
                .extracting(request -> request.json().get("type").asText())
                .containsExactly("effects.reset", "effects.page", "effects.page", "effects.page");
        assertThat(listAcceptedEntries()).isEqualTo(ALL_ENTRIES);
    }

    @Test
    void keepsTheCursorIfTheRequestIsRefusedForAnotherCause() throws Exception {
        Files.writeString(cursorPath, "org-02\n1\n");

        assertThatThrownBy(() -> postFeed(
                        _ -> {
                            throw createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, false);
                        },
                        true))
                .isInstanceOf(ApiException.class);

        assertThat(endpoint.requests).isEmpty();
        assertThat(cursorPath).hasContent("org-02\n1\n");
    }

    @Test
    void followsTheFeedThroughAnOutageUntilTheTokenIsRefused() {
        Queue<ApiException> failures = new ArrayDeque<>(List.of(
                createError(ErrorCode.ERROR_CODE_UNAVAILABLE, true),
                createError(ErrorCode.ERROR_CODE_UNAUTHENTICATED, false)));
        Function<ListEffectsRequest, ListEffectsResponse> feed = request -> {
            if (request.getAfter().equals(failures.size() == 2 ? "1" : "3")) {
                throw failures.remove();
            }
            return readPage(request);
        };

        assertThatThrownBy(() -> postFeed(feed, true)).hasMessageContaining("UNAUTHENTICATED");

        assertThat(listAcceptedEntries()).isEqualTo(ALL_ENTRIES);
    }

    @Test
    void refusesTheCursorFileOfAnotherFeedOrARunningRelay() throws Exception {
        try (var file = new CursorFile(cursorPath, "org-02:battery")) {
            file.writeCursor("2");
            assertThatThrownBy(() -> postFeed(RelayTest::readPage, false)).hasMessageContaining("another relay");
        }
        assertThatThrownBy(() -> postFeed(RelayTest::readPage, false))
                .hasMessageContainingAll("org-02:battery", "would skip entries");
    }

    @ParameterizedTest
    @CsvSource({
        "hunter2, the prefix is missing",
        "whsec_aHVudGVy, it has 6",
        "whsec_hunter!, not base64",
        "'', no secret"
    })
    void refusesAnInvalidSecretWithoutQuotingIt(String secret, String cause) throws Exception {
        Path file = Files.writeString(directory.resolve("secret"), secret);

        assertThatThrownBy(() -> new WebhookSigner(file))
                .hasMessageContaining(cause)
                .hasMessageNotContainingAny("hunter", "aHVudGVy");
    }

    @ParameterizedTest
    @CsvSource({
        "http://dispatch.example/troth, must use https",
        "dispatch.example/troth, has no host",
        "https://user:password@dispatch.example, has a user name"
    })
    void refusesAnUnsafeUrl(URI url, String cause) {
        assertThatThrownBy(() -> new WebhookEndpoint(null, url, null, warnings::add))
                .hasMessageContaining(cause);
    }

    private void postFeed(Function<ListEffectsRequest, ListEffectsResponse> feed, boolean follows) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {TrustManagers.createTrustManager(endpoint.getCertificatePem())}, null);
        var signer = new WebhookSigner(directory.resolve("secret"));
        try (var client = HttpClient.newBuilder().sslContext(context).build();
                var cursorFile = new CursorFile(cursorPath, "org-02")) {
            var target = new WebhookEndpoint(client, endpoint.getUrl(), signer, warnings::add);
            new Relay(feed, "", target, cursorFile, warnings::add).postFeed(follows);
        }
    }

    private static ListEffectsResponse readPage(ListEffectsRequest request) {
        if (request.getAfter().equals("abandoned")) {
            throw createError(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, false);
        }
        int index = request.getAfter().isEmpty() ? 0 : Integer.parseInt(request.getAfter());
        return index == 3
                ? ListEffectsResponse.newBuilder().setNextCursor("3").build()
                : ListEffectsResponse.newBuilder()
                        .addEffects(Effect.newBuilder().setId("a" + index))
                        .addEffects(Effect.newBuilder().setId("b" + index))
                        .addNotices(EffectNotice.newBuilder().setEffectId("n" + index + "é"))
                        .addWarnings(EffectWarning.newBuilder().setEffectId("w" + index))
                        .setNextCursor(Integer.toString(index + 1))
                        .setHasMore(index < 2)
                        .build();
    }

    private static ApiException createError(ErrorCode code, boolean isRetryable) {
        return new ApiException(dev.troth.proto.ApiError.newBuilder()
                .setCode(code)
                .setMessage(code.name())
                .setRetryable(isRetryable)
                .build());
    }

    private List<String> listAcceptedEntries() {
        return endpoint.acceptedRequests.stream()
                .flatMap(request -> listEntries(request).stream())
                .toList();
    }

    private static List<String> listEntries(Request request) {
        var data = request.json().get("data");
        List<String> ids = new ArrayList<>(data.path("effects").findValuesAsText("id"));
        ids.addAll(data.path("notices").findValuesAsText("effect_id"));
        ids.addAll(data.path("warnings").findValuesAsText("effect_id"));
        return ids;
    }
}
