package dev.troth.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.troth.cli.CommandRunner;
import dev.troth.cli.ManualRunner;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.node.deployment.TrustManagers;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import no.nav.security.mock.oauth2.MockOAuth2Server;
import no.nav.security.mock.oauth2.token.DefaultOAuth2TokenCallback;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Replicas with the configuration of docs/deployment.md, and the standard test server of OpenID Connect. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SingleSignOnTest {
    private static final String ISSUER_ID = "north";
    private static final Map<String, Object> OPERATOR_CLAIMS =
            Map.of("email", "dai@north.example", "groups", List.of("staff", "control-room"));

    private static MockOAuth2Server provider;
    private static TemporaryCluster temporary;
    private static Cluster cluster;
    private static HttpClient client;

    @BeforeAll
    static void startProviderAndCluster() throws Exception {
        provider = new MockOAuth2Server();
        provider.start(InetAddress.ofLiteral("127.0.0.1"), 0);
        temporary = TemporaryCluster.create(new ClusterSpec(1, List.of(3)));
        cluster = temporary.getCluster();
        String settings = ManualRunner.readBlocks("docs/deployment.md", "json", "single-sign-on")
                .getFirst()
                .replace(
                        "https://login.north.example",
                        provider.issuerUrl(ISSUER_ID).toString());
        for (ClusterReplica replica : cluster.getReplicas()) {
            Path file = replica.getDirectory().getConfigFile();
            Files.writeString(
                    file, "{" + settings + "," + Files.readString(file).substring(1));
        }
        cluster.start();
        String command =
                ManualRunner.readBlocks("docs/deployment.md", "single-sign-on").getFirst();
        new CommandRunner(cluster.getDirectory())
                .succeed(command.substring("troth ".length(), command.indexOf(" >")) + " --organization org-01");
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                null,
                new TrustManager[] {TrustManagers.createTrustManager(Files.readString(cluster.getCaFile()))},
                null);
        client = HttpClient.newBuilder().sslContext(context).build();
    }

    @AfterAll
    static void stopProviderAndCluster() throws Exception {
        temporary.close();
        provider.shutdown();
        client.close();
    }

    @Test
    void exchangesAnIdTokenOnceForATokenThatExpires() throws Exception {
        SignedJWT idToken = issueToken(ISSUER_ID, "dai", "troth", OPERATOR_CLAIMS, 3600);

        JsonNode token = logIn(0, idToken.serialize(), 200);

        assertThat(Instant.parse(token.get("expires_at").asText()))
                .isEqualTo(SignedJWT.parse(idToken.serialize())
                        .getJWTClaimsSet()
                        .getIssueTime()
                        .toInstant()
                        .plus(Duration.ofHours(8)));
        JsonNode caller = sendRequest(
                        createRequest(0, "/v1/status")
                                .header(
                                        "authorization",
                                        "Bearer " + token.get("secret").asText()),
                        200)
                .get("caller");
        assertThat(caller.get("role").asText()).isEqualTo("OPERATOR");
        assertThat(caller.get("subject").asText()).startsWith("dai_north.example.");
        assertRefused(1, idToken.serialize(), 401, "already been exchanged");
    }

    @Test
    void selectsTheRoleByANestedClaimAndKeepsNamesakesApart() throws Exception {
        Map<String, Object> claims = Map.of("email", "é".repeat(99), "realm_access", Map.of("roles", List.of("audit")));

        JsonNode first =
                logIn(1, issueToken(ISSUER_ID, "first", "troth", claims, 3600).serialize(), 200);
        JsonNode second =
                logIn(2, issueToken(ISSUER_ID, "second", "troth", claims, 3600).serialize(), 200);

        assertThat(first.get("role").asText()).isEqualTo("AUDITOR");
        assertThat(first.get("subject")).isNotEqualTo(second.get("subject"));
        Map<String, Object> otherGroup = Map.of("groups", "control-room-visitors");
        assertRefused(
                0, issueToken(ISSUER_ID, "guest", "troth", otherGroup, 3600).serialize(), 403, "no rule");
    }

    @Test
    void refusesAWrongIssuerAudienceExpiryAlgorithmOrKey() throws Exception {
        Map<String, Object> otherIssuer = Map.of("iss", "https://login.south.example", "groups", "control-room");
        assertRefused(
                0, issueToken(ISSUER_ID, "dai", "troth", otherIssuer, 3600).serialize(), 401, "issuer");
        assertRefused(
                0,
                issueToken(ISSUER_ID, "dai", "billing", OPERATOR_CLAIMS, 3600).serialize(),
                401,
                "audience");
        assertRefused(
                0, issueToken(ISSUER_ID, "dai", "troth", OPERATOR_CLAIMS, -600).serialize(), 401, "Expired");

        var claims =
                issueToken(ISSUER_ID, "dai", "troth", OPERATOR_CLAIMS, 3600).getJWTClaimsSet();
        assertRefused(0, new PlainJWT(claims).serialize(), 401, "not a signed JWT");
        var symmetric = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        symmetric.sign(new MACSigner(new byte[32]));
        assertRefused(0, symmetric.serialize(), 401, "HS256");
        var selfSigned = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(ISSUER_ID).build(), claims);
        selfSigned.sign(new RSASSASigner(new RSAKeyGenerator(2048).generate()));
        assertRefused(0, selfSigned.serialize(), 401, "Invalid signature");
        assertRefused(0, "", 400, "either id_token");
        assertRefused(0, "a".repeat(40_000), 413, "32768");
    }

    @Test
    void consoleSignsInThroughTheProviderAndRefusesAForeignRedirect() {
        String url = cluster.getReplicas().getFirst().getUrl();
        try (Browser browser = Browser.start()) {
            browser.loadPage(url + "/?code=planted&state=planted");
            browser.waitForText(".notice", "this tab did not start that sign-in");

            browser.loadPage(url + "/#/resources");
            provider.enqueueCallback(
                    new DefaultOAuth2TokenCallback(ISSUER_ID, "dai", "JWT", null, OPERATOR_CLAIMS, 3600));
            browser.clickControl("Use single sign-on");

            browser.waitForText("#navigation", "dai_north.example.", "(operator)");
            assertThat(browser.runScript("return location.href")).isEqualTo(url + "/#/resources");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void revokingTheAdminTokenEndsFurtherLogins() throws Exception {
        new CommandRunner(cluster.getDirectory()).succeed("token revoke org-01:single-sign-on");

        assertRefused(
                2,
                issueToken(ISSUER_ID, "dai", "troth", OPERATOR_CLAIMS, 3600).serialize(),
                409,
                "no valid admin token");
    }

    private static SignedJWT issueToken(
            String issuerId, String subject, String audience, Map<String, Object> claims, long lifetimeSeconds) {
        return provider.issueToken(
                issuerId,
                audience,
                new DefaultOAuth2TokenCallback(issuerId, subject, "JWT", List.of(audience), claims, lifetimeSeconds));
    }

    private static void assertRefused(int replicaIndex, String idToken, int status, String cause) throws Exception {
        assertThat(logIn(replicaIndex, idToken, status).get("message").asText()).contains(cause);
    }

    private static JsonNode logIn(int replicaIndex, String idToken, int expectedStatus) throws Exception {
        return sendRequest(
                createRequest(replicaIndex, "/v1/login")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"id_token\": \"" + idToken + "\"}")),
                expectedStatus);
    }

    private static HttpRequest.Builder createRequest(int replicaIndex, String path) {
        return HttpRequest.newBuilder(
                URI.create(cluster.getReplicas().get(replicaIndex).getUrl() + path));
    }

    /** Repeats the request while an election makes the replica unavailable. */
    private static JsonNode sendRequest(HttpRequest.Builder request, int expectedStatus) throws Exception {
        HttpResponse<String> response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        for (int attempt = 0; response.statusCode() == 503 && attempt < 60; attempt++) {
            Thread.sleep(1000);
            response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
        return new ObjectMapper().readTree(response.body());
    }
}
