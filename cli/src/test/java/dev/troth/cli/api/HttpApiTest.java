package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.HOME;
import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.cli.BlockTimeFreeze;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.Receipts;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.Receipt;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpApiTest {
    private static final String WINDOW =
            "\"window\": {\"start\": \"2999-01-01T00:00:00Z\", \"end\": \"2999-01-01T01:00:00Z\"}";
    private static final String OPEN_PLEDGES = "/v1/rounds/org-01:open/pledges/";

    private final Cluster cluster;
    private final HttpTestClient home;
    private final HttpTestClient participant;
    private final HttpTestClient otherReplica;

    HttpApiTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        home = HttpTestClient.connect(cluster, HOME, 0, HttpClient.Version.HTTP_2);
        participant = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_2);
        otherReplica = HttpTestClient.connect(cluster, PARTICIPANT, 1, HttpClient.Version.HTTP_1_1);
        openRound("open", 1, Duration.ofHours(1));
        putResource("idle", "");
    }

    @AfterAll
    void assertNoErrorLogged() throws IOException {
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @Test
    void clearsRoundAndShowsEachAgentOnlyItsOwnPart() throws Exception {
        HttpTestClient first = createToken("first", "AGENT");
        HttpTestClient second = createToken("second", "AGENT");
        putResource("battery-1", "\"first\"");
        putResource("battery-2", "\"second\"");
        String pledge = """
                {"resource": "org-02:battery-%d", "kw": 40000, "escrow": "FIRM",
                 "condition": {"all_of": {"conditions": [{"total_at_least_kw": 80000}]}}}""";
        JsonNode opened;
        JsonNode accepted;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            opened = openRound("peak", 80_000, Duration.ofSeconds(6));
            accepted = first.put("/v1/rounds/org-01:peak/pledges/peak-1", pledge.formatted(1))
                    .assertOk();
            second.put("/v1/rounds/org-01:peak/pledges/peak-2", pledge.formatted(2))
                    .assertOk();
        }

        assertThat(opened.toString())
                .contains("\"id\":\"org-01:peak\"", "\"status\":\"OPEN\"", "\"committed_kw\":0", "\"pledges\":[]");
        assertThat(accepted.toString())
                .contains("\"id\":\"org-02:peak-1\"", "\"status\":\"ACCEPTED\"", "\"escrow\":\"FIRM\"");
        assertThat(verifyReceipt(accepted).getPledgeAnswer().getName()).isEqualTo("peak-1");

        JsonNode page = first.get("/v1/effects?wait=PT30S").assertOk();
        assertThat(page.get("effects").findValuesAsText("pledge_id")).containsExactly("org-02:peak-1");
        assertThat(page.at("/effects/0").toString()).contains("\"kw\":40000", "\"late\":false");
        String after = "/v1/effects?after=" + page.get("next_cursor").asText();
        assertThat(participant.withToken(first.token()).get(after).assertOk().get("effects"))
                .isEmpty();
        home.get(after).assertError(400, "INVALID_ARGUMENT", "after must be a next_cursor from org-01");
        first.get("/v1/effects?resource=org-02:battery-2").assertError(403, "PERMISSION_DENIED", "org-02:battery-2");
        first.get("/v1/rounds/org-01:peak/pledges/peak-2").assertError(403, "PERMISSION_DENIED", "org-02:peak-2");
        first.get("/v1/resources/battery-2").assertError(403, "PERMISSION_DENIED", "org-02:battery-2");
        assertThat(first.get("/v1/resources").assertOk().findValuesAsText("id")).containsExactly("org-02:battery-1");
        assertThat(first.get("/v1/rounds/org-01:peak").assertOk().get("pledges").findValuesAsText("id"))
                .containsExactly("org-02:peak-1");

        JsonNode round = home.get("/v1/rounds/org-01:peak?wait=PT30S").assertOk();
        assertThat(round.get("pledges").findValuesAsText("disposition")).containsExactly("COMMITTED", "COMMITTED");
        assertThat(verifyReceipt(round).getOutcome().getSummary().getCommittedKw())
                .isEqualTo(80_000);
        assertThat(home.get("/v1/rounds?decided=true").assertOk().findValuesAsText("id"))
                .contains("org-01:peak");

        JsonNode retried = first.put("/v1/rounds/org-01:peak/pledges/peak-1", pledge.formatted(1))
                .assertOk();
        assertThat(retried.at("/receipt/message")).isEqualTo(accepted.at("/receipt/message"));
        first.put("/v1/rounds/org-01:peak/pledges/peak-1", "{\"resource\": \"org-02:battery-1\", \"kw\": 1}")
                .assertError(409, "ID_CONFLICT", "peak-1");
        participant
                .put("/v1/rounds/org-01:peak/pledges/late", "{\"resource\": \"org-02:idle\", \"kw\": 1}")
                .assertError(409, "DEADLINE_PASSED", "deadline");
        String response = "/v1/effects/org-02:peak-1/response";
        String conditionalBody = "{\"response\": \"%s\", \"if_cursor\": \"%s\"}";
        for (String cursor : List.of("garbage", "now", "org-01:1", "0~org-02:1")) {
            first.put(response, conditionalBody.formatted("DECLINED", cursor))
                    .assertError(400, "INVALID_ARGUMENT", "a next_cursor of the effect feed of org-02");
        }
        first.put(
                        response,
                        conditionalBody.formatted(
                                "ACKNOWLEDGED", page.get("next_cursor").asText()))
                .assertOk();
        assertThat(first.put(response, "{\"response\": \"ACKNOWLEDGED\"}")
                        .assertOk()
                        .get("effect_response")
                        .asText())
                .isEqualTo("ACKNOWLEDGED");

        byte[] bundle = home.get("/v1/rounds/org-01:peak/bundle").raw().body();
        assertThat(BundleVerifier.verify(cluster.getFederation(), ByteString.copyFrom(bundle))
                        .roundId())
                .isEqualTo("org-01:peak");
        participant.get("/v1/rounds/org-01:peak/bundle").assertError(400, "INVALID_ARGUMENT", "only the home");
    }

    @Test
    void withdrawalFreesTheCapacityThatARefusalNamed() {
        putResource("plant", "");
        String pledge = "{\"resource\": \"org-02:plant\", \"kw\": 40000}";
        participant.put(OPEN_PLEDGES + "held", pledge).assertOk();
        participant.put(OPEN_PLEDGES + "excess", pledge).assertError(409, "INSUFFICIENT_CAPACITY", "org-01:open");

        assertThat(otherReplica
                        .send("DELETE", OPEN_PLEDGES + "held", "")
                        .assertOk()
                        .get("status")
                        .asText())
                .isEqualTo("WITHDRAWN");

        participant.put(OPEN_PLEDGES + "excess", pledge).assertError(409, "INSUFFICIENT_CAPACITY", "");
        participant.put(OPEN_PLEDGES + "again", pledge).assertOk();
    }

    @Test
    void pledgeThatOutrunsItsRoundWaitsForTheAnnouncement() {
        putResource("early", "");
        CompletableFuture<HttpTestClient.Response> pledge = CompletableFuture.supplyAsync(() -> participant.put(
                "/v1/rounds/org-01:racing/pledges/early", "{\"resource\": \"org-02:early\", \"kw\": 1}"));
        openRound("racing", 1, Duration.ofHours(1));

        pledge.join().assertOk();
        assertThat(home.send("POST", "/v1/rounds/org-01:racing/cancel", "")
                        .assertOk()
                        .get("abort_reason")
                        .asText())
                .isEqualTo("CANCELLED");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"resource": "org-02:idle", "kw": 1                    | 400 | malformed JSON
            {"resource": "org-02:idle", "kw": 1, "mw": 1}          | 400 | unknown field mw
            {"resource": "org-02:idle", "kw": 0}                   | 400 | kw
            {"resource": "org-02:idle", "kw": -5}                  | 400 | kw
            {"resource": "org-02:idle", "kw": 0.5}                 | 400 | kw
            {"resource": "org-02:idle", "kw": 9223372036854775807} | 400 | kw
            {"resource": "org-02:idle", "kw": 1e30}                | 400 | kw
            {"resource": "org-02:idle", "kw": 1, "escrow": "firm"} | 400 | escrow
            {"resource": "org-02:idle", "kw": 1, "condition": {}}  | 400 | condition
            {"resource": "org-02:idle", "kw": 1, "name": "other"}  | 400 | name
            {"resource": "idle", "kw": 1}                          | 400 | resource
            {"resource": "org-01:idle", "kw": 1}                   | 400 | resource
            {"resource": "org-02:missing", "kw": 1}                | 404 | resource
            ''                                                     | 400 | resource
            """)
    void invalidPledgeHoldsNothing(String body, int status, String messagePart) {
        participant
                .put(OPEN_PLEDGES + "invalid", body)
                .assertError(status, status == 400 ? "INVALID_ARGUMENT" : "NOT_FOUND", messagePart);

        assertNothingHeld();
    }

    @Test
    void oversizedOrMisdirectedPledgeHoldsNothing() {
        String leaf = "{\"total_at_least_kw\": 1}";
        String pledge = "{\"resource\": \"org-02:idle\", \"kw\": 1, \"condition\": %s}";
        IntFunction<String> nest =
                depth -> pledge.formatted("{\"all_of\": {\"conditions\": [".repeat(depth) + leaf + "]}}".repeat(depth));
        String wide = "{\"any_of\": {\"conditions\": [" + String.join(",", Collections.nCopies(5_000, leaf)) + "]}}";

        for (String body : List.of(nest.apply(20), nest.apply(50_000), pledge.formatted(wide))) {
            HttpTestClient.Response response = participant.put(OPEN_PLEDGES + "invalid", body);
            assertThat(response.status()).isIn(400, 413);
            assertThat(response.json().get("message").asText()).startsWith("condition");
        }
        participant
                .put("/v1/rounds/org-01:missing/pledges/invalid", nest.apply(1))
                .assertError(404, "UNKNOWN_ROUND", "org-01:missing", true);
        participant
                .put("/v1/rounds/org-99:open/pledges/invalid", nest.apply(1))
                .assertError(404, "UNKNOWN_ROUND", "org-99:open", true);
        participant
                .put("/v1/rounds/open/pledges/invalid", nest.apply(1))
                .assertError(400, "INVALID_ARGUMENT", "round_id");
        createToken("stranger", "AGENT")
                .put(OPEN_PLEDGES + "invalid", nest.apply(1))
                .assertError(403, "PERMISSION_DENIED", "org-02:idle");
        assertNothingHeld();
    }

    @ParameterizedTest
    @EnumSource(
            value = HttpClient.Version.class,
            names = {"HTTP_1_1", "HTTP_2"})
    void connectionSurvivesARefusedBody(HttpClient.Version version) throws IOException {
        HttpTestClient client = HttpTestClient.connect(cluster, PARTICIPANT, 2, version);

        client.put("/v1/resources/large", " ".repeat(5 << 20)).assertError(413, "TOO_LARGE", "4194304 bytes");
        client.withToken("unknown")
                .put("/v1/resources/large", " ".repeat(1 << 20))
                .assertError(401, "UNAUTHENTICATED", "unknown");
        client.withToken("").get("/v1/status").assertError(401, "UNAUTHENTICATED", "Authorization");

        assertThat(client.get("/v1/status").raw().headers().firstValue("troth-block-time"))
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | 2999-01-01T00:00Z | 2999-01-02T00:00Z | target_kw
            1 | 2999-01-01T00:00  | 2999-01-02T00:00Z | deadline
            1 | 2020-01-01T00:00Z | 2999-01-02T00:00Z | deadline
            1 | 2999-01-01T00:00Z | 2999-01-01T01:00Z | window
            """)
    void invalidRoundBindsNoName(long targetKw, String deadline, String end, String field) {
        String body = """
                {"target_kw": %d, "deadline": "%s", "window": {"start": "2999-01-01T01:00Z", "end": "%s"}}""".formatted(targetKw, deadline, end);

        home.put("/v1/rounds/invalid", body).assertError(400, "INVALID_ARGUMENT", field);
        home.get("/v1/rounds/org-01:invalid").assertError(404, "UNKNOWN_ROUND", "org-01:invalid");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET  | /v1/effects?after=org-02:999999999 | 400 | after
            GET  | /v1/effects?cursor=1               | 400 | cursor
            GET  | /v1/effects?wait=PT1H              | 400 | wait
            GET  | /v1/rounds?limit=4294967295        | 400 | limit
            GET  | /v1/rounds?after=x                 | 400 | after
            GET  | /v1/rounds/org-01:open?after=x     | 400 | after
            GET  | /v1/resources/a%20b                | 400 | name
            GET  | /v1/effects?resource=org-02:typo   | 404 | org-02:typo
            GET  | /v1/effects?resource=org-01:idle   | 404 | org-01:idle does not exist in org-02
            GET  | /v1/resources/missing              | 404 | missing
            GET  | /v1/nothing                        | 404 | no route
            POST | /v1/rounds                         | 405 | method
            PUT  | /v1/resources/a?capacity_kw=1      | 400 | JSON body
            PUT  | /v1/tokens/no-role                 | 400 | role
            PUT  | /v1/key-set                        | 400 | members
            POST | /v1/recovery/declare-disk-intact   | 400 | reason
            """)
    void invalidUrlNamesTheParameter(String method, String target, int status, String messagePart) {
        HttpTestClient.Response response = participant.send(method, target, "");

        assertThat(response.status()).as("%s", response.json()).isEqualTo(status);
        assertThat(response.json().get("message").asText()).contains(messagePart);
    }

    @ParameterizedTest
    @EnumSource(HttpClient.Version.class)
    void answersHeadWithoutABody(HttpClient.Version version) throws IOException {
        HttpTestClient client = HttpTestClient.connect(cluster, HOME, 0, version);

        assertThat(Stream.of("/health/live", "/health/ready", "/metrics")
                        .map(target -> client.send("HEAD", target, "")))
                .allSatisfy(response -> assertThat(response.raw().body()).isEmpty())
                .extracting(HttpTestClient.Response::status)
                .containsExactly(200, 200, 405);
    }

    /** The JDK's HTTP client refuses to send these. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/effects?after=100%", "/v1/rounds/100%"})
    void malformedPercentEncodingIsAClientError(String target) throws IOException {
        URI url = URI.create(participant.url());
        try (Socket socket =
                participant.http().sslContext().getSocketFactory().createSocket(url.getHost(), url.getPort())) {
            String request = "GET " + target + " HTTP/1.1\r\nHost: " + url.getHost() + "\r\nAuthorization: Bearer "
                    + participant.token() + "\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 400")
                    .contains("INVALID_ARGUMENT");
        }
    }

    @Test
    void rolesLimitWhatATokenMayDo() {
        HttpTestClient auditor = createToken("auditor", "AUDITOR");
        HttpTestClient operator = createToken("operator", "OPERATOR");
        HttpTestClient agent = createToken("agent", "AGENT");

        assertThat(auditor.get("/v1/blocks?limit=2").assertOk().get("blocks")).hasSize(2);
        operator.put("/v1/rounds/by-operator", createRoundBody(1, Duration.ofHours(1)))
                .assertOk();
        Stream.of(
                        auditor.put("/v1/resources/x", "{\"capacity_kw\": 1}"),
                        auditor.put("/v1/rounds/x", createRoundBody(1, Duration.ofHours(1))),
                        operator.put(OPEN_PLEDGES + "x", "{\"resource\": \"org-02:idle\", \"kw\": 1}"),
                        operator.put("/v1/tokens/x", "{\"role\": \"ADMIN\"}"),
                        operator.get("/v1/blocks"),
                        agent.put("/v1/resources/idle", "{\"capacity_kw\": 1}"),
                        agent.send("POST", "/v1/rounds/org-02:by-operator/cancel", ""),
                        agent.send("DELETE", "/v1/tokens/auditor", ""),
                        agent.get("/v1/rounds/org-02:by-operator/bundle"))
                .forEach(response -> response.assertError(403, "PERMISSION_DENIED", ""));
    }

    @Test
    void refusesAnAdmissionWithATruncatedCa() {
        var organization =
                cluster.getFederation().getOrganizations(0).toBuilder().setId("org-09");
        organization.setCaCertificate(organization.getCaCertificate().substring(0, 200));

        participant
                .put("/v1/organizations/org-09", Json.print(organization))
                .assertError(400, "INVALID_ARGUMENT", "ca_certificate of org-09 is not a PEM X.509 certificate");
    }

    /** Expected failure: the request should reach the token, which an earlier release may have created. */
    @Tag("known-issue")
    @ParameterizedTest
    @CsvSource({"%2E, 405, method", "%2E%2E, 404, no route has this path"})
    void findsNoRouteForADotSegmentName(String encodedName, int status, String messagePart) {
        invalidUrlNamesTheParameter("DELETE", "/v1/tokens/" + encodedName, status, messagePart);
    }

    @Test
    void revocationAppliesToTheNextRequestAtAnyReplica() {
        HttpTestClient operator = createToken("leaver", "OPERATOR");
        operator.get("/v1/rounds").assertOk();

        participant.send("DELETE", "/v1/tokens/leaver", "").assertOk();

        operator.get("/v1/rounds").assertError(401, "UNAUTHENTICATED", "revoked");
        participant
                .put("/v1/tokens/returner", "{\"role\": \"ADMIN\", \"secret\": \"" + operator.token() + "\"}")
                .assertError(409, "ID_CONFLICT", "secret");
        participant
                .put("/v1/tokens/weak", "{\"role\": \"ADMIN\", \"secret\": \"password\"}")
                .assertError(400, "INVALID_ARGUMENT", "secret");
        home.withToken(participant.token()).get("/v1/status").assertError(401, "UNAUTHENTICATED", "unknown to org-01");
    }

    @Test
    void servesEveryMetricThatTheAlertsAndTheManualName() throws IOException {
        String metrics = participant.get("/metrics").getText();
        String references =
                Files.readString(Path.of("../deploy/alerts.yml")) + Files.readString(Path.of("../docs/monitoring.md"));

        assertThat(Pattern.compile("troth_\\w+").matcher(references).results().map(match -> match.group()))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name + " "));
        assertThat(metrics).contains("troth_ready 1.0", "troth_peer_reachable{peer=\"org-01\"} 1.0");
        assertThat(metrics).containsPattern("troth_stage_seconds_count\\{stage=\"certify\"} [1-9]");
        participant.withToken("").get("/metrics").assertError(401, "UNAUTHENTICATED", "");
        assertThat(participant.withToken("").get("/health/live").status()).isEqualTo(200);
        assertThat(participant.withToken("").get("/health/ready").status()).isEqualTo(200);
    }

    @Test
    void openApiCheckFindsAPlantedMismatch() {
        JsonNode schema = home.openApi().at("/components/schemas/Round");
        ObjectNode round = (ObjectNode) home.get("/v1/rounds/org-01:open").assertOk();

        assertThat(home.validate(schema, round.put("committed_kw", "0").put("extra", 1)))
                .hasSize(2);
    }

    private void assertNothingHeld() {
        assertThat(participant.get("/v1/resources/idle").assertOk().path("holders"))
                .isEmpty();
        participant.get(OPEN_PLEDGES + "invalid").assertError(404, "NOT_FOUND", "org-02:invalid");
    }

    /** Returns a client of another replica than the one that created the token. */
    private HttpTestClient createToken(String name, String role) {
        JsonNode token = participant
                .put("/v1/tokens/" + name, "{\"role\": \"" + role + "\"}")
                .assertOk();
        return otherReplica.withToken(token.get("secret").asText());
    }

    private void putResource(String name, String agents) {
        participant
                .put("/v1/resources/" + name, "{\"capacity_kw\": 40000, \"agents\": [" + agents + "]}")
                .assertOk();
    }

    private JsonNode openRound(String name, long targetKw, Duration untilDeadline) {
        return home.put("/v1/rounds/" + name, createRoundBody(targetKw, untilDeadline))
                .assertOk();
    }

    private static String createRoundBody(long targetKw, Duration untilDeadline) {
        return "{\"target_kw\": %d, \"deadline\": \"%s\", %s}"
                .formatted(targetKw, Instant.now().plus(untilDeadline), WINDOW);
    }

    private StreamMessage verifyReceipt(JsonNode holder) throws VerificationException {
        Receipt receipt = Json.parse(holder.get("receipt").toString().getBytes(UTF_8), Receipt.newBuilder())
                .build();
        return Receipts.verify(cluster.getFederation(), receipt).message();
    }
}
