package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.client.TrothClient;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.fault.FaultInjector;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;

/** A real browser, and two organizations of real processes, for each test class. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
abstract class ConsoleScenario {
    /** The cluster of such a test class has the newest rules, and not the default ones. */
    @Retention(RetentionPolicy.RUNTIME)
    @interface WithNewestRules {}

    static final String HOME = "org-01";
    static final String PARTICIPANT = "org-02";
    static final Duration TIME_TO_DEADLINE = Duration.ofSeconds(5);

    @AutoClose
    static Browser browser;

    @AutoClose
    private static TemporaryCluster temporaryCluster;

    @AutoClose
    static TrothClient home;

    @AutoClose
    static TrothClient participant;

    static Cluster cluster;

    @BeforeAll
    static void startBrowserAndCluster(TestInfo test) throws IOException {
        browser = Browser.start();
        Rules rules = test.getTestClass().orElseThrow().isAnnotationPresent(WithNewestRules.class)
                ? Rules.NEWEST
                : Rules.DEFAULT;
        temporaryCluster = TemporaryCluster.create(new ClusterSpec(2, List.of(3)).withRules(rules));
        cluster = temporaryCluster.getCluster();
        BlockTimeFreeze.installAgent(cluster);
        cluster.start();
        home = createClient(HOME);
        participant = createClient(PARTICIPANT);
    }

    @BeforeEach
    void signInAtHome() {
        signIn(HOME, cluster.getOrganization(HOME).adminToken());
        browser.waitForText("h1", "Rounds");
    }

    @AfterEach
    void assertNoScriptError() {
        assertThat(browser.drainErrors()).isEmpty();
    }

    static void signIn(String organizationId, String token) {
        browser.loadPage(getConsoleUrl(organizationId));
        browser.runScript("sessionStorage.clear()");
        browser.loadPage(getConsoleUrl(organizationId));
        browser.fillField("#token", token + "\n");
    }

    static String getConsoleUrl(String organizationId) {
        return cluster.getOrganization(organizationId).getUrls().getFirst() + "/";
    }

    private static TrothClient createClient(String organizationId) {
        ClusterOrganization organization = cluster.getOrganization(organizationId);
        return TrothClient.newBuilder()
                .setUrls(organization.getUrls())
                .setFederation(cluster.getFederation())
                .setOrganization(organization.id())
                .setToken(organization.adminToken())
                .build();
    }

    /** Registers a resource of 100 MW. */
    static void putResource(TrothClient client, String name, String... agents) {
        await(client.putResource(PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(100_000).addAllAgents(List.of(agents)))
                .build()));
    }

    /** Opens a round that closes soon, and no earlier than {@code setUp} returns. It receives the round's id. */
    static String openClosingRound(String name, Consumer<String> setUp) {
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            String roundId = openRound(name, TIME_TO_DEADLINE);
            setUp.accept(roundId);
            return roundId;
        }
    }

    /** Opens a round for 60 MW with an hour of delivery, an hour after its deadline, and returns its id. */
    static String openRound(String name, Duration timeToDeadline) {
        Instant deadline = Instant.now().plus(timeToDeadline);
        return openRound(name, deadline, deadline.plus(Duration.ofHours(1)), Duration.ofHours(1));
    }

    static String openRound(String name, Instant deadline, Instant windowStart, Duration windowLength) {
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(60_000)
                .setDeadlineMillis(deadline.toEpochMilli())
                .setWindow(Window.newBuilder()
                        .setStartMillis(windowStart.toEpochMilli())
                        .setEndMillis(windowStart.plus(windowLength).toEpochMilli()));
        return await(home.openRound(OpenRoundRequest.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .build()))
                .getId();
    }

    /** The pledge gets the resource's id. {@code conditionJson} has single quotes in place of double quotes. */
    static void submitPledge(TrothClient client, String roundId, String resourceId, long kw, String conditionJson) {
        String termsJson = "{'resource': '%s', 'kw': %d, 'condition': %s}".formatted(resourceId, kw, conditionJson);
        submitPledge(client, roundId, Identifiers.getName(resourceId), termsJson);
    }

    static void submitPledge(TrothClient client, String roundId, String name, String termsJson) {
        var request = SubmitPledgeRequest.newBuilder().setRoundId(roundId).setName(name);
        Json.parse(termsJson.replace('\'', '"').getBytes(UTF_8), request.getTermsBuilder());
        await(client.submitPledge(request.build()));
    }

    /** Returns the secret of a new token, whose subject is {@code name}. */
    static String createToken(TrothClient client, String name, Role role) {
        return await(client.createToken(CreateTokenRequest.newBuilder()
                        .setName(name)
                        .setRole(role)
                        .build()))
                .getSecret();
    }

    /** Runs {@code action} while {@code replicas} are stopped by SIGSTOP. */
    static void runWhilePaused(List<ClusterReplica> replicas, Runnable action) {
        try (var injector = new FaultInjector(cluster)) {
            injector.inject(Fault.Kind.PAUSE_ORGANIZATION, replicas);
            action.run();
        }
    }

    static void respondToEffect(TrothClient client, String effectId, EffectResponse response) {
        await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId(effectId)
                .setResponse(response)
                .build()));
    }
}
