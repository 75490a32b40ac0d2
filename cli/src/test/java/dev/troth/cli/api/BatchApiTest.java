package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.HOME;
import static dev.troth.cli.api.SharedCluster.PARTICIPANT;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.troth.cli.BlockTimeFreeze;
import dev.troth.client.BatchResult;
import dev.troth.client.PledgeResponse;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.SubmitPledgeRequest;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The batches over HTTP, where each exchange is checked against the OpenAPI document, and through the Java SDK. */
@ExtendWith(SharedCluster.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BatchApiTest {
    private final Cluster cluster;
    private final HttpTestClient home;
    private final HttpTestClient admin;
    private final HttpTestClient agent;

    BatchApiTest(Cluster cluster) throws IOException {
        this.cluster = cluster;
        home = HttpTestClient.connect(cluster, HOME, 0, HttpClient.Version.HTTP_2);
        admin = HttpTestClient.connect(cluster, PARTICIPANT, 0, HttpClient.Version.HTTP_1_1);
        agent = createToken("batch-agent", "AGENT");
        admin.put("/v1/resources/batch-own", "{\"capacity_kw\": 100000, \"agents\": [\"batch-agent\"]}")
                .assertOk();
        admin.put("/v1/resources/batch-other", "{\"capacity_kw\": 100000}").assertOk();
    }

    @AfterAll
    void assertNoErrorLogged() throws IOException {
        SharedCluster.assertNoErrorLogged(cluster);
    }

    @Test
    void givesEachItemItsOwnResultAndTheSameOneAgain() {
        String pledge =
                "{\"round_id\": \"org-01:batch\", \"name\": \"batch-%s\", \"resource\": \"org-02:batch-%s\", \"kw\": %d}";
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound("batch", 3);
            assertResults(
                    admin, "pledges", "pledges", "status", List.of(pledge.formatted("other", "other", 1)), "ACCEPTED");
            assertResults(
                    agent,
                    "pledges",
                    "pledges",
                    "status",
                    List.of(
                            pledge.formatted("a", "own", 1),
                            pledge.formatted("foreign", "other", 1),
                            pledge.formatted("zero", "own", 0),
                            pledge.formatted("large", "own", 100_001),
                            pledge.formatted("b", "own", 1)),
                    "ACCEPTED PERMISSION_DENIED INVALID_ARGUMENT INSUFFICIENT_CAPACITY ACCEPTED");
        }
        admin.get("/v1/rounds/org-01:batch?wait=PT60S").assertOk();

        String response = "{\"effect_id\": \"org-02:batch-%s\", \"response\": \"%s\", \"if_cursor\": \"%s\"}";
        assertResults(
                agent,
                "effect-responses",
                "responses",
                "effect_response",
                List.of(
                        response.formatted("a", "DECLINED", "1~org-02:0"),
                        response.formatted("a", "ACKNOWLEDGED", "org-02:0"),
                        response.formatted("other", "DECLINED", ""),
                        response.formatted("missing", "ACKNOWLEDGED", ""),
                        response.formatted("not a name", "ACKNOWLEDGED", ""),
                        response.formatted("b", "DECLINED", ""),
                        response.formatted("b", "ACKNOWLEDGED", "")),
                "INVALID_ARGUMENT ACKNOWLEDGED PERMISSION_DENIED NOT_FOUND INVALID_ARGUMENT DECLINED INVALID_STATE");
        String report = "{\"effect_id\": \"org-02:batch-%s\", \"delivered_kwh\": %d}";
        assertResults(
                agent,
                "delivery-reports",
                "reports",
                "delivered_kwh",
                List.of(
                        report.formatted("a", 0),
                        report.formatted("other", 1),
                        report.formatted("a", 2),
                        report.formatted("b", -1)),
                "0 PERMISSION_DENIED INVALID_STATE INVALID_ARGUMENT");
        String lookup = "{\"round_id\": \"org-01:%s\", \"name\": \"batch-%s\"}";
        assertResults(
                agent,
                "pledge-lookups",
                "pledges",
                "effect_response",
                List.of(
                        lookup.formatted("batch", "a"),
                        lookup.formatted("batch", "other"),
                        lookup.formatted("another", "a"),
                        lookup.formatted("batch", "?"),
                        lookup.formatted("batch", "b")),
                "ACKNOWLEDGED PERMISSION_DENIED NOT_FOUND INVALID_ARGUMENT DECLINED");
        assertThat(admin.get("/v1/rounds/org-01:batch/pledges/batch-other")
                        .assertOk()
                        .has("effect_response"))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "pledges, pledges, 10000, true",
        "pledge-lookups, pledges, 1000, false",
        "effect-responses, responses, 10000, true",
        "delivery-reports, reports, 10000, true"
    })
    void refusesAWholeBatchOnlyForItsSizeItsSyntaxOrItsRole(String route, String field, int limit, boolean isWrite) {
        assertThat(postBatch(agent, route, field, List.of()).assertOk().get("results"))
                .isEmpty();
        assertThat(postBatch(agent, route, field, Collections.nCopies(limit, "{}"))
                        .assertOk()
                        .get("results"))
                .hasSize(limit);
        postBatch(agent, route, field, Collections.nCopies(limit + 1, "{}"))
                .assertError(413, "TOO_LARGE", "the limit is " + limit);
        postBatch(agent, route, field, List.of("{}", "{\"typo\": 1}"))
                .assertError(400, "INVALID_ARGUMENT", field + "[1].typo");
        if (isWrite) {
            postBatch(createToken("batch-" + route, "AUDITOR"), route, field, List.of("{}"))
                    .assertError(403, "PERMISSION_DENIED", "AUDITOR");
        }
    }

    /** The conditions of one batch together exceed the limit of one pledge's. */
    @Test
    void javaClientSplitsListsAndVerifiesReceipts() {
        int count = 2_500;
        List<String> names = IntStream.range(0, count)
                .mapToObj(index -> "batch-sdk-" + index)
                .toList();
        var terms = PledgeTerms.newBuilder().setResource("org-02:batch-own").setKw(1);
        terms.getConditionBuilder().setTotalAtLeastKw(count);
        try (TrothClient client = TrothClient.newBuilder()
                .setFederation(cluster.getFederation())
                .setOrganization(PARTICIPANT)
                .setToken(agent.token())
                .setTimeout(Duration.ofMinutes(2))
                .build()) {
            try (var _ = BlockTimeFreeze.begin(cluster)) {
                openRound("batch-sdk", count);
                assertThat(await(client.submitPledges(map(
                                names,
                                name -> SubmitPledgeRequest.newBuilder()
                                        .setRoundId("org-01:batch-sdk")
                                        .setName(name)
                                        .setTerms(terms)
                                        .build()))))
                        .hasSize(count)
                        .allMatch(PledgeResponse::isAccepted);
            }
            await(client.awaitOutcome("org-01:batch-sdk"));
            List<String> repeats = map(names, name -> """
                    {"round_id": "org-01:batch-sdk", "name": "%s", "resource": "org-02:batch-own", "kw": 1,
                     "condition": {"total_at_least_kw": %d}}""".formatted(name, count));
            assertThat(postBatch(agent, "pledges", "pledges", repeats)
                            .assertOk()
                            .get("results"))
                    .hasSize(count);

            assertThat(await(client.respondToEffects(map(
                            names,
                            name -> RespondToEffectRequest.newBuilder()
                                    .setEffectId("org-02:" + name)
                                    .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                                    .build()))))
                    .extracting(result -> result.getOrThrow().getEffectId())
                    .isEqualTo(map(names, name -> "org-02:" + name));
            assertThat(await(client.reportDeliveries(map(
                            names,
                            name -> ReportDeliveryRequest.newBuilder()
                                    .setEffectId("org-02:" + name)
                                    .setDeliveredKwh(name.length())
                                    .build()))))
                    .allMatch(BatchResult::isSuccess);
            assertThat(await(client.getPledges(map(
                            names,
                            name -> GetPledgeRequest.newBuilder()
                                    .setRoundId("org-01:batch-sdk")
                                    .setName(name)
                                    .setWithProduct(true)
                                    .build()))))
                    .extracting(BatchResult::getOrThrow)
                    .hasSize(count)
                    .allMatch(pledge -> pledge.hasReceipt()
                            && !pledge.getProduct().isEmpty()
                            && pledge.getEffectResponse() == EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED
                            && pledge.getDeliveredKwh() == pledge.getId().length() - "org-02:".length());
        }
    }

    private static <T> List<T> map(List<String> names, Function<String, T> function) {
        return names.stream().map(function).toList();
    }

    /** Sends the batch until every result is definite, and then once more. {@code expected} has each code or value. */
    private static void assertResults(
            HttpTestClient client, String route, String field, String valueName, List<String> items, String expected) {
        for (int definiteCount = 0; definiteCount < 2; ) {
            JsonNode results = postBatch(client, route, field, items).assertOk().get("results");
            if (!results.toString().contains("\"retryable\":true")
                    && !results.toString().contains("PENDING")) {
                definiteCount++;
                assertThat(results)
                        .extracting(result -> result.findPath(result.has("error") ? "code" : valueName)
                                .asText())
                        .containsExactly(expected.split(" ", -1));
            }
        }
    }

    private static HttpTestClient.Response postBatch(
            HttpTestClient client, String route, String field, List<String> items) {
        return client.send("POST", "/v1/" + route, "{\"" + field + "\": [" + String.join(", ", items) + "]}");
    }

    private HttpTestClient createToken(String name, String role) {
        return admin.withToken(admin.put("/v1/tokens/" + name, "{\"role\": \"" + role + "\"}")
                .assertOk()
                .get("secret")
                .asText());
    }

    private void openRound(String name, long targetKw) {
        Instant now = Instant.now();
        home.put("/v1/rounds/" + name, """
                {"target_kw": %d, "deadline": "%s", "window": {"start": "%s", "end": "%s"}}""".formatted(targetKw, now.plusSeconds(2), now, now.plus(Duration.ofHours(1))))
                .assertOk();
    }
}
