package dev.troth.cli.api;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Calls one replica over HTTP, and checks every JSON exchange against the OpenAPI document that it serves. */
record HttpTestClient(HttpClient http, String url, String token, JsonNode openApi) {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

    record Response(int status, JsonNode json, HttpResponse<byte[]> raw, Supplier<Response> retry) {
        /** Repeats the request while the API says to, as it does during an election or before a home has answered. */
        JsonNode assertOk() {
            long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
            Response last = this;
            while ((last.status == 202 || last.json.path("retryable").asBoolean())
                    && System.nanoTime() - deadlineNanos < 0) {
                sleepUninterruptibly(Duration.ofMillis(100));
                last = retry.get();
            }
            assertThat(last.status).as("%s", last.json).isEqualTo(200);
            return last.json;
        }

        void assertError(int expectedStatus, String expectedCode, String expectedMessagePart) {
            assertError(expectedStatus, expectedCode, expectedMessagePart, status == 429 || status == 503);
        }

        void assertError(
                int expectedStatus, String expectedCode, String expectedMessagePart, boolean expectedRetryable) {
            assertThat(status + " " + json.path("code").asText())
                    .as("%s", json)
                    .isEqualTo(expectedStatus + " " + expectedCode);
            assertThat(json.get("message").asText()).contains(expectedMessagePart);
            assertThat(json.get("retryable").asBoolean()).isEqualTo(expectedRetryable);
        }

        String getText() {
            return new String(raw.body(), UTF_8);
        }
    }

    static HttpTestClient connect(Cluster cluster, String organizationId, int replicaIndex, HttpClient.Version version)
            throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.getCaFile().toFile())
                .build();
        HttpClient http = HttpClient.newBuilder()
                .sslContext(tls.context())
                .version(version)
                .build();
        ClusterOrganization organization = cluster.getOrganization(organizationId);
        String url = organization.getUrls().get(replicaIndex);
        JsonNode openApi = new HttpTestClient(http, url, "", MAPPER.createObjectNode())
                .get("/openapi.json")
                .assertOk();
        return new HttpTestClient(http, url, organization.adminToken(), openApi);
    }

    HttpTestClient withToken(String otherToken) {
        return new HttpTestClient(http, url, otherToken, openApi);
    }

    Response get(String target) {
        return send("GET", target, "");
    }

    Response put(String target, String body) {
        return send("PUT", target, body);
    }

    Response send(String method, String target, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target))
                .timeout(Duration.ofSeconds(60))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                // What `curl -d` declares.
                .header("content-type", "application/x-www-form-urlencoded");
        if (!token.isEmpty()) {
            request.header("authorization", "Bearer " + token);
        }
        HttpResponse<byte[]> raw = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        Supplier<Response> retry = () -> send(method, target, body);
        if (!raw.headers().firstValue("content-type").orElseThrow().equals("application/json")) {
            return new Response(raw.statusCode(), MAPPER.missingNode(), raw, retry);
        }
        Response response = new Response(raw.statusCode(), parse(raw.body()), raw, retry);
        if (target.startsWith("/v1/")) {
            assertConforms(method, raw.uri().getPath(), body, response);
        }
        return response;
    }

    /** Returns the violations of a schema of the OpenAPI document. */
    List<?> validate(JsonNode schema, JsonNode value) {
        assertThat(schema.isObject())
                .as("the OpenAPI document has a schema for %s", value)
                .isTrue();
        ObjectNode root = schema.deepCopy();
        root.set("components", openApi.get("components"));
        return SCHEMAS.getSchema(root).validate(value);
    }

    private void assertConforms(String method, String path, String body, Response response) {
        String schemaPointer = "/content/application~1json/schema";
        if (response.status() >= 400) {
            assertThat(validate(openApi.at("/components/responses/Error" + schemaPointer), response.json()))
                    .isEmpty();
            return;
        }
        JsonNode operation = openApi.get("paths").properties().stream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow()
                .getValue()
                .get(method.toLowerCase(Locale.ROOT));
        assertThat(validate(operation.at("/responses/" + response.status() + schemaPointer), response.json()))
                .isEmpty();
        if (!body.isEmpty()) {
            assertThat(validate(operation.at("/requestBody" + schemaPointer), parse(body.getBytes(UTF_8))))
                    .isEmpty();
        }
    }

    private static JsonNode parse(byte[] json) {
        try {
            return MAPPER.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
