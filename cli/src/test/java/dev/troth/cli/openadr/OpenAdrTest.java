package dev.troth.cli.openadr;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.Main;
import dev.troth.cli.openadr.TestVen.Response;
import dev.troth.client.TrothClient;
import dev.troth.client.TrothClientBuilder;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.PortRange;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.openadr.VtnServer;
import dev.troth.openadr.xml.Payloads;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The adapter between a VEN and real replicas. The effects are cleared once; each test uses its own resource's. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OpenAdrTest {
    private static final String ORGANIZATION = "org-01";
    private static final List<String> RESOURCES =
            List.of("factory", "pump", "fleet", "idle", "line", "kiln", "mill", "press", "saw", "month", "battery");
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** More than one page of the feed. */
    private static final int FLEET_EFFECT_COUNT = 1001;

    private final Instant windowStart = Instant.now().plus(2, HOURS).truncatedTo(HOURS);
    private Path directory;
    private TemporaryCluster temporaryCluster;
    private Cluster cluster;
    private PortRange ports;
    private TrothClient admin;
    private String agentToken;
    private X509Bundle authority;
    private X509Bundle venIdentity;
    private TestVen ven;
    private VtnServer server;

    @BeforeAll
    void clearRounds(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        ports = PortRange.reserve(1);
        temporaryCluster = TemporaryCluster.create(new ClusterSpec(1, List.of(3)));
        cluster = temporaryCluster.getCluster();
        BlockTimeFreeze.installAgent(cluster);
        cluster.start();
        admin = createClientBuilder().build();
        agentToken = await(admin.createToken(CreateTokenRequest.newBuilder()
                        .setName("vtn")
                        .setRole(Role.ROLE_AGENT)
                        .build()))
                .getSecret();
        RESOURCES.forEach(name -> putResource(name, "shed"));
        putResource("heater", "absorb");

        try (var _ = BlockTimeFreeze.begin(cluster)) {
            long deadlineMillis = System.currentTimeMillis() + 10_000;
            openRound("first", deadlineMillis, 0, 1);
            openRound("overlapping", deadlineMillis + 500, 1800, 1);
            openRound("evening", deadlineMillis, 10_000, 1);
            openRound("aborting", deadlineMillis, 20_000, 1_000_000);
            await(admin.submitPledge(createPledge("first", "f1", "factory", 40_000)));
            await(admin.submitPledge(createPledge("overlapping", "f2", "factory", 10_000)));
            await(admin.submitPledge(createPledge("evening", "f3", "factory", 5_000)));
            await(admin.submitPledge(createPledge("aborting", "f4", "factory", 1_000)));
            await(admin.submitPledge(createPledge("first", "p1", "pump", 300)));
            await(admin.submitPledge(createPledge("evening", "p2", "pump", 200)));
            await(admin.submitPledge(createPledge("evening", "l1", "line", 1)));
            var dependent = createPledge("evening", "k1", "kiln", 1).toBuilder();
            dependent.getTermsBuilder().getConditionBuilder().setRequiresPledge(toId("l1"));
            await(admin.submitPledge(dependent.build()));
            IntStream.range(0, FLEET_EFFECT_COUNT)
                    .mapToObj(index -> admin.submitPledge(createPledge("first", "v" + index, "fleet", 1)))
                    .toList()
                    .forEach(TrothClient::await);
        }
        List.of("first", "overlapping", "evening", "aborting").forEach(name -> await(admin.awaitOutcome(toId(name))));

        authority = new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle serverIdentity = new CertificateBuilder()
                .subject("CN=vtn")
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        venIdentity = new CertificateBuilder().subject("CN=ven").buildIssuedBy(authority);
        Files.writeString(directory.resolve("vtn.pem"), serverIdentity.getCertificatePEM());
        Files.writeString(directory.resolve("vtn.key"), serverIdentity.getPrivateKeyPEM());
        Files.writeString(directory.resolve("ven.pem"), venIdentity.getCertificatePEM());
    }

    /** The tests share a certificate, so each one's VEN would be sent cancellations of the others' events. */
    @BeforeEach
    void deleteState() throws IOException {
        MoreFiles.deleteRecursively(Files.createDirectories(directory.resolve("vtn.json.state")));
    }

    @BeforeEach
    void createVen() throws Exception {
        ven = new TestVen(venIdentity, authority, ports.getBasePort());
    }

    @AfterEach
    void stopServer() {
        ven.close();
        if (server != null) {
            server.close();
            server = null;
        }
    }

    @AfterAll
    void stopCluster() {
        admin.close();
        temporaryCluster.close();
        ports.close();
    }

    @Test
    void dispatchesSummedEffectsAndLogsAnswers() throws Exception {
        startServer("factory", "");
        assertThat(ven.register("2.0b", true).listTexts("venID")).containsExactly("factory");

        Response distribution = ven.poll("factory");
        assertThat(distribution.listTexts("eventID")).containsExactly(toId("f1"), toId("f3"));
        assertThat(distribution.listTexts("modificationNumber")).containsExactly("1", "0");
        assertThat(distribution.listTexts("date-time").getFirst()).isEqualTo(windowStart.toString());
        assertThat(distribution.listTexts("value")).containsExactly("-40000.0", "-50000.0", "-10000.0", "-5000.0");
        assertThat(ven.poll("factory").getMessageName()).isEqualTo("oadrResponse");

        ven.answerEvent("factory", toId("f1"), 1, "optOut", 460);
        assertThat(ven.answerEvent("factory", toId("p1"), 0, "optOut", 200).getCode())
                .isEqualTo(452);
        assertThat(getResponse("first", "f1")).isEqualTo(EFFECT_RESPONSE_UNSPECIFIED);

        assertThat(ven.answerEvent("factory", toId("f1"), 1, "optIn", 200).getCode())
                .isEqualTo(200);
        ven.answerEvent("factory", toId("f3"), 0, "optOut", 200);
        assertThat(getResponse("first", "f1")).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(getResponse("overlapping", "f2")).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(getResponse("evening", "f3")).isEqualTo(EFFECT_RESPONSE_DECLINED);

        startServer("factory", "");
        Response afterRestart = ven.poll("factory");
        assertThat(afterRestart.listTexts("eventID")).containsExactly(toId("f3"), toId("f1"));
        assertThat(afterRestart.listTexts("eventStatus")).containsExactly("cancelled", "far");
        assertThat(afterRestart.listTexts("eventDescriptor"))
                .endsWith(distribution.listTexts("eventDescriptor").getFirst());
    }

    @Test
    void cancelsEventThatIsDeclinedThroughApiOrOptService() throws Exception {
        startServer("pump", ", \"sign\": \"POSITIVE\", \"simple_level\": 2");
        Response distribution = ven.requestEvents("pump");
        assertThat(distribution.listTexts("signalName")).startsWith("LOAD_DISPATCH", "SIMPLE");
        assertThat(distribution.listTexts("value")).containsExactly("300.0", "2.0", "0.0", "200.0", "2.0", "0.0");

        declineEffect("p1");
        assertThat(ven.poll("pump").listTexts("eventStatus")).containsExactly("cancelled", "far");

        assertThat(ven.optOut("pump", "").getCode()).isEqualTo(451);
        ven.optOut("pump", """
                <ei:qualifiedEventID><ei:eventID>org-01:p2</ei:eventID>
                <ei:modificationNumber>0</ei:modificationNumber></ei:qualifiedEventID>
                """);
        assertThat(getResponse("evening", "p2")).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void cancelsAndDeclinesEventThatLosesItsCondition() throws Exception {
        startServer("kiln", "");
        assertThat(ven.poll("kiln").listTexts("eventStatus")).containsExactly("far");

        declineEffect("l1");

        assertThat(ven.poll("kiln").listTexts("eventStatus")).containsExactly("cancelled");
        assertThat(getResponse("evening", "k1")).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void cancelsEventOfADeletedResourceAlsoAfterARestart() throws Exception {
        putResource("foundry", "shed");
        startServer("foundry", "");
        issueEffect("foundry-1", "foundry", 0);
        assertThat(ven.poll("foundry").listTexts("eventStatus")).containsExactly("far");

        declineEffect("foundry-1");
        await(admin.deleteResource(DeleteResourceRequest.newBuilder()
                .setName("foundry")
                .setIfVersion(1)
                .build()));

        assertThat(ven.poll("foundry").listTexts("eventStatus")).containsExactly("cancelled");
        startServer("foundry", "");
        assertThat(ven.poll("foundry").listTexts("eventStatus")).containsExactly("cancelled");
    }

    @Test
    void keepsAndCancelsEventAfterTheResourceHasDroppedItsSubject() throws Exception {
        putResource("washer", "shed");
        putResource("washer-line", "shed");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound("washer", System.currentTimeMillis() + 4_000, 0, 1);
            await(admin.submitPledge(createPledge("washer", "washer-line", "washer-line", 1)));
            var dependent = createPledge("washer", "washer", "washer", 1).toBuilder();
            dependent.getTermsBuilder().getConditionBuilder().setRequiresPledge(toId("washer-line"));
            await(admin.submitPledge(dependent.build()));
        }
        await(admin.awaitOutcome(toId("washer")));
        startServer("washer", "");
        ven.poll("washer");
        ven.answerEvent("washer", toId("washer"), 0, "optIn", 200);
        await(admin.putResource(await(admin.prepareResourceUpdate("washer", ResourceTerms.Builder::clearAgents))));
        startServer("washer", "");
        assertThat(ven.poll("washer").listTexts("eventStatus")).containsExactly("far");

        declineEffect("washer-line");

        assertThat(ven.poll("washer").listTexts("eventStatus")).containsExactly("cancelled");
    }

    @Test
    void startsAfterAnotherVensResourceIsDeletedOrChangesItsProduct() throws Exception {
        putResource("old-mill", "shed");
        startServer("old-mill", "");
        ven.poll("old-mill");
        stopServer();
        createVen();
        Path config =
                writeConfig(describeVen("old-mill", "").replace("ven.pem", "vtn.pem") + ", " + describeVen("idle", ""));

        await(admin.putResource(await(admin.prepareResourceUpdate("old-mill", terms -> terms.setProduct("absorb")))));
        VtnServer.start(config, admin.withToken(agentToken), TIMEOUT).close();
        await(admin.deleteResource(DeleteResourceRequest.newBuilder()
                .setName("old-mill")
                .setIfVersion(2)
                .build()));
        server = VtnServer.start(config, admin.withToken(agentToken), TIMEOUT);

        assertThat(ven.requestEvents("idle").getCode()).isEqualTo(200);
    }

    @Test
    void shortensAnEventAheadOfAStandDown() throws Exception {
        putResource("sauna", "shed");
        startServer("sauna", "");
        issueEffect("sauna-1", "sauna", 0);
        assertThat(ven.poll("sauna").listTexts("value")).hasSize(1);
        var request = EndRoundRequest.newBuilder().setRoundId(toId("sauna-1")).setReason("the line is back");

        await(admin.endRound(
                request.setAtMillis(windowStart.plusSeconds(600).toEpochMilli()).build()));

        Response shortened = ven.poll("sauna");
        assertThat(shortened.listTexts("eventID")).containsExactly(toId("sauna-1"));
        assertThat(shortened.listTexts("modificationNumber")).doesNotContain("0");
        assertThat(shortened.listTexts("value")).hasSize(2).endsWith("0.0");
        assertThat(shortened.listTexts("duration")).contains("PT600S");
        await(admin.endRound(request.clearAtMillis().build()));
        assertThat(ven.poll("sauna").listTexts("eventStatus")).containsExactly("cancelled");
    }

    /** One id exists only between the decline and the next effect, so the replay needs their order. */
    @Test
    void cancelsReplacedEventsAfterStateFileIsLost() throws Exception {
        startServer("mill", "");
        issueEffect("m1", 34_000);
        issueEffect("m2", 30_000);
        issueEffect("m3", 29_000);
        declineEffect("m3");
        List<String> heldIds = ven.poll("mill").listTexts("eventID");
        issueEffect("joining", 32_000);
        Files.delete(directory.resolve("vtn.json.state/mill.json"));
        startServer("mill", "");

        Response distribution = ven.poll("mill");

        assertThat(distribution.listTexts("eventID")).containsAll(heldIds).hasSize(4);
        assertThat(distribution.listTexts("eventStatus")).containsExactly("cancelled", "cancelled", "cancelled", "far");
    }

    /** Number 0 can also denote the first effect alone. Only the logged reason of the optIn shows that it had both. */
    @Test
    void declinesEveryEffectOfAnAcceptedVersionAfterStateFileIsLost() throws Exception {
        putResource("oven", "shed");
        startServer("oven", "");
        ven.poll("oven");
        issueEffect("oven-1", "oven", 0);
        issueEffect("oven-2", "oven", 1800);
        assertThat(ven.poll("oven").listTexts("modificationNumber")).containsExactly("0");
        ven.answerEvent("oven", toId("oven-1"), 0, "optIn", 200);
        // These blocks fill more than one page of the resource's history.
        IntStream.range(0, 40)
                .forEach(index -> await(admin.prepareResourceUpdate("oven", terms -> terms.setCapacityKw(100 + index))
                        .thenCompose(admin::putResource)));
        stopServer();
        deleteState();
        startServer("oven", "");

        assertThat(ven.answerEvent("oven", toId("oven-1"), 0, "optOut", 200).getCode())
                .isEqualTo(200);
        assertThat(getResponse("oven-2", "oven-2")).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @ParameterizedTest
    @CsvSource({"x", "0", "1", "999999999"})
    void refusesAnInvalidHistoryCursor(String cursor) {
        var request =
                GetResourceRequest.newBuilder().setName("idle").setHistory(true).setAfter(cursor);

        assertThatThrownBy(() -> await(admin.getResource(request.build())))
                .hasMessageContaining("after must be the next_cursor");
    }

    @Test
    void derivesNoIdFromAnUnverifiedEffectThatItDeclined() throws Exception {
        putResource("fan", "shed");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            long nowMillis = System.currentTimeMillis();
            await(admin.openRound(OpenRoundRequest.newBuilder()
                    .setName("fan-1")
                    .setTerms(RoundTerms.newBuilder()
                            .setTargetKw(1)
                            .setDeadlineMillis(nowMillis + 4_000)
                            .setWindow(Window.newBuilder()
                                    .setStartMillis(nowMillis)
                                    .setEndMillis(windowStart.plusSeconds(1800).toEpochMilli())))
                    .build()));
            await(admin.submitPledge(createPledge("fan-1", "fan-1", "fan", 1)));
        }
        await(admin.awaitOutcome(toId("fan-1")));
        try (TrothClient client = createClientWithoutHomeKeys()) {
            startServer("fan", "", client);
            ven.poll("fan");
            stopServer();
        }
        assertThat(getResponse("fan-1", "fan-1")).isEqualTo(EFFECT_RESPONSE_DECLINED);
        issueEffect("fan-2", "fan", 0);
        deleteState();
        startServer("fan", "");

        Response distribution = ven.poll("fan");
        assertThat(distribution.listTexts("eventID")).endsWith(toId("fan-2"));
        assertThat(distribution.listTexts("eventStatus"))
                .containsOnlyOnce("far")
                .endsWith("far");
    }

    @Test
    void keepsAnEventThatHasAWarning() throws Exception {
        putResource("warned", "shed");
        issueEffect("warned", "warned", 0);
        var request = ListEffectsRequest.newBuilder()
                .setResource(toId("warned"))
                .setIncludeWarnings(true)
                .setWaitMillis(1_000);
        Instant deadline = Instant.now().plus(TIMEOUT);
        ListEffectsResponse page;
        do {
            assertThat(Instant.now()).as("the time without a warning").isBefore(deadline);
            page = await(admin.listEffects(request.build()));
            request.setAfter(page.getNextCursor());
        } while (page.getWarningsCount() == 0);
        startServer("warned", "");

        assertThat(ven.poll("warned").listTexts("eventStatus")).containsExactly("far");
        assertThat(getResponse("warned", "warned")).isEqualTo(EFFECT_RESPONSE_UNSPECIFIED);
    }

    @Test
    void sendsAWarningInTheEventsComment() throws Exception {
        putResource("mixer", "shed");
        putResource("mixer-line", "shed");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound("mixer", System.currentTimeMillis() + 1_000, 0, 1);
            await(admin.submitPledge(createPledge("mixer", "mixer-line", "mixer-line", 1)));
            var dependent = createPledge("mixer", "mixer", "mixer", 1).toBuilder();
            dependent.getTermsBuilder().getConditionBuilder().setRequiresPledge(toId("mixer-line"));
            await(admin.submitPledge(dependent.build()));
        }
        await(admin.awaitOutcome(toId("mixer")));
        startServer("mixer", "");
        ven.poll("mixer");
        ven.answerEvent("mixer", toId("mixer"), 0, "optIn", 200);

        var request = ListEffectsRequest.newBuilder().setResource(toId("mixer")).setWaitMillis(1_000);
        Instant deadline = Instant.now().plus(TIMEOUT);
        ListEffectsResponse page;
        do {
            assertThat(Instant.now()).as("the time without a warning").isBefore(deadline);
            page = await(admin.listEffects(request.build()));
            request.setAfter(page.getNextCursor());
        } while (page.getWarningsList().stream()
                .noneMatch(warning -> warning.getReason() == WarningReason.WARNING_REASON_CONDITION_AT_RISK));

        Response distribution = ven.requestEvents("mixer");
        assertThat(distribution.listTexts("eventStatus")).containsExactly("far");
        assertThat(distribution.listTexts("vtnComment").getFirst())
                .endsWith("; warning=CONDITION_AT_RISK effect=" + toId("mixer"));
    }

    @Test
    void withholdsAnEffectOfAnotherProduct() throws Exception {
        issueEffect("b1", "battery", 0);

        startServer("battery", ", \"product\": \"absorb\", \"sign\": \"POSITIVE\"");
        assertThat(ven.requestEvents("battery").listTexts("value")).isEmpty();

        startServer("battery", "");
        assertThat(ven.requestEvents("battery").listTexts("value")).containsExactly("-1.0");
    }

    @Test
    void neverOmitsAnAcknowledgedEffectOfAnUnknownHomeAfterStateFileIsLost() throws Exception {
        putResource("restored", "shed");
        issueEffect("restored", "restored", 0);
        startServer("restored", "");
        ven.poll("restored");
        ven.answerEvent("restored", toId("restored"), 0, "optIn", 200);
        assertThat(getResponse("restored", "restored")).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        stopServer();
        deleteState();

        try (TrothClient client = createClientWithoutHomeKeys()) {
            startServer("restored", "", client);

            String poll = TestVen.createPayload("oadrPoll", "<ei:venID>restored</ei:venID>");
            assertThat(ven.post("OadrPoll", poll).statusCode()).isEqualTo(503);
            declineEffect("restored");
            assertThat(ven.poll("restored").listTexts("eventStatus")).containsExactly("cancelled");
        }
    }

    @Test
    void sendsAnEffectOfAnUnknownHomeWhoseReceiptIsWithheld() throws Exception {
        putResource("visible", "shed");
        await(admin.putResource(PutResourceRequest.newBuilder()
                .setName("hidden")
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1))
                .build()));
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound("mixed", System.currentTimeMillis() + 4_000, 0, 1);
            await(admin.submitPledge(createPledge("mixed", "visible", "visible", 7)));
            var excluded = createPledge("mixed", "hidden", "hidden", 1).toBuilder();
            excluded.getTermsBuilder().getConditionBuilder().setRequiresResource(toId("idle"));
            await(admin.submitPledge(excluded.build()));
        }
        assertThat(await(admin.withToken(agentToken).awaitOutcome(toId("mixed")))
                        .getReceiptWithheld())
                .isTrue();

        try (TrothClient client = createClientWithoutHomeKeys()) {
            startServer("visible", "", client);

            assertThat(ven.poll("visible").listTexts("value")).containsExactly("-7.0");
        }
    }

    @Test
    void verifiesAnOutcomeThatExcludesAnotherPledgeOfTheSameAgent() throws Exception {
        putResource("dryer", "shed");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound("dryer", System.currentTimeMillis() + 1_000, 0, 1);
            await(admin.submitPledge(createPledge("dryer", "dryer-1", "dryer", 7)));
            var excluded = createPledge("dryer", "dryer-2", "dryer", 1).toBuilder();
            excluded.getTermsBuilder().getConditionBuilder().setRequiresResource(toId("idle"));
            await(admin.submitPledge(excluded.build()));
        }
        await(admin.awaitOutcome(toId("dryer")));

        try (TrothClient client = createClientWithoutHomeKeys()) {
            startServer("dryer", "", client);
            assertThat(ven.requestEvents("dryer").listTexts("value")).isEmpty();
        }

        startServer("dryer", "");
        assertThat(ven.requestEvents("dryer").listTexts("value")).containsExactly("-7.0");
    }

    @Test
    void keepsAnEventWhenAnOverlappingEffectOfAnotherProductIsDeclined() throws Exception {
        putResource("hybrid", "line");
        // An effect that precedes the first read may have been sent, and would get a cancellation.
        startServer("hybrid", ", \"product\": \"shed\"");
        assertThat(ven.requestEvents("hybrid").listTexts("eventID")).isEmpty();
        finalizeLinePledge("hybrid");
        await(admin.prepareResourceUpdate("hybrid", terms -> terms.setProduct("shed"))
                .thenCompose(admin::putResource));
        issueEffect("hybrid-shed", "hybrid", 0);
        assertThat(ven.requestEvents("hybrid").listTexts("eventID")).containsExactly(toId("hybrid-shed"));

        declineEffect("hybrid");

        assertThat(ven.requestEvents("hybrid").listTexts("eventStatus")).containsExactly("far");
    }

    @Test
    void keepsAnEventWhenAnOverlappingEffectOfAnotherProductPrecedesTheStartAndIsDeclined() throws Exception {
        issueLineEffect("dual");
        await(admin.prepareResourceUpdate("dual", terms -> terms.setProduct("shed"))
                .thenCompose(admin::putResource));
        issueEffect("dual-shed", "dual", 0);
        startServer("dual", "");
        assertThat(ven.requestEvents("dual").listTexts("eventID")).containsExactly(toId("dual-shed"));

        declineEffect("dual");

        // A process with the other product may have sent the declined effect.
        var distribution = ven.requestEvents("dual");
        assertThat(distribution.listTexts("eventID")).containsExactly(toId("dual"), toId("dual-shed"));
        assertThat(distribution.listTexts("eventStatus")).containsExactly("cancelled", "far");
    }

    @Test
    void sendsAnEffectWhoseProductIsNotItsRounds() throws Exception {
        issueLineEffect("feeder");

        startServer("feeder", ", \"product\": \"shed\"");
        assertThat(ven.requestEvents("feeder").listTexts("value")).isEmpty();

        startServer("feeder", ", \"product\": \"line\", \"sign\": \"POSITIVE\"");
        assertThat(ven.requestEvents("feeder").listTexts("value")).containsExactly("300.0");
    }

    @Test
    void sendsAnEffectOnlyWithTheSignOfThePledgedProduct() throws Exception {
        issueLineEffect("converted");
        await(admin.prepareResourceUpdate("converted", terms -> terms.setProduct("absorb"))
                .thenCompose(admin::putResource));

        startServer("converted", ", \"product\": \"absorb\", \"sign\": \"POSITIVE\"");

        assertThat(ven.requestEvents("converted").listTexts("value")).isEmpty();

        startServer("converted", ", \"product\": \"line\", \"sign\": \"NEGATIVE\"");
        assertThat(ven.requestEvents("converted").listTexts("value")).containsExactly("-300.0");
    }

    @Test
    void storesAnOptOutBeyondTheLimitOnRequests() throws Exception {
        putResource("tripped", "shed");
        issueEffect("tripped", "tripped", 0);
        startServer("tripped", "");
        ven.poll("tripped");
        stopServer();
        createVen();
        try (TrothClient client =
                createClientBuilder().setTimeout(Duration.ofMinutes(10)).build()) {
            server = VtnServer.start(writeConfig(describeVen("tripped", "")), client, Duration.ofMillis(100));
            cluster.stop(cluster.getReplicas().subList(1, 3));
            for (String name : List.of("a", "b", "c", "d", "tripped")) {
                String eventId = "<ei:qualifiedEventID><ei:eventID>" + toId(name) + "</ei:eventID>"
                        + "<ei:modificationNumber>0</ei:modificationNumber></ei:qualifiedEventID>";
                assertThat(ven.post(
                                        "EiOpt",
                                        TestVen.createPayload(
                                                "oadrCreateOpt",
                                                "<ei:optID>o</ei:optID><ei:optType>optOut</ei:optType>" + eventId))
                                .statusCode())
                        .isEqualTo(503);
            }
        } finally {
            cluster.start();
        }

        startServer("tripped", "");

        assertThat(ven.poll("tripped").listTexts("eventStatus")).containsExactly("cancelled");
    }

    @Test
    void withholdsAnEffectWhoseOutcomeCannotBeVerified() throws Exception {
        issueEffect("s1", "saw", 0);
        try (TrothClient client = createBuilderWithoutHomeKeys().build()) {
            server = VtnServer.start(writeConfig(describeVen("saw", "")), client, TIMEOUT);

            assertThat(ven.requestEvents("saw").listTexts("eventID")).isEmpty();
        }

        startServer("saw", "");
        assertThat(ven.requestEvents("saw").listTexts("eventID")).containsExactly(toId("s1"));
    }

    @Test
    void refusesARepeatedOptInAfterADeclineThroughTheApi() throws Exception {
        issueEffect("press", "press", 0);
        startServer("press", "");
        ven.poll("press");
        assertThat(ven.answerEvent("press", toId("press"), 0, "optIn", 200).getCode())
                .isEqualTo(200);

        declineEffect("press");

        assertThat(ven.answerEvent("press", toId("press"), 0, "optIn", 200).getCode())
                .isEqualTo(451);
    }

    @Test
    void acceptsAnAnswerToEveryEventOfALargeDistribution() throws Exception {
        int eventCount = 600;
        try (var _ = BlockTimeFreeze.begin(cluster);
                var executor = Executors.newFixedThreadPool(32)) {
            long deadlineMillis = System.currentTimeMillis() + 1_000;
            IntStream.range(0, eventCount)
                    .mapToObj(index -> CompletableFuture.runAsync(
                            () -> {
                                openRound("slot" + index, deadlineMillis, 3600L * index, 1);
                                await(admin.submitPledge(createPledge("slot" + index, "slot" + index, "month", 1)));
                            },
                            executor))
                    .toList()
                    .forEach(TrothClient::await);
        }
        IntStream.range(0, eventCount).forEach(index -> await(admin.awaitOutcome(toId("slot" + index))));
        startServer("month", "");
        assertThat(ven.requestEvents("month").listTexts("eventID")).hasSize(eventCount);

        // White space stands in for the other answers, which would each take a block.
        ven.optOut("month", " ".repeat(Payloads.MAX_BYTES) + """
                <ei:qualifiedEventID><ei:eventID>org-01:slot0</ei:eventID>
                <ei:modificationNumber>0</ei:modificationNumber></ei:qualifiedEventID>
                """);

        assertThat(getResponse("slot0", "slot0")).isEqualTo(EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void readsWholeFeedBeforeFirstDistribution() throws Exception {
        startServer("fleet", "");

        assertThat(ven.poll("fleet").listTexts("value")).containsExactly("-" + FLEET_EFFECT_COUNT + ".0");
    }

    @Test
    void distributesNothingWithoutQuorum() throws Exception {
        try (TrothClient client =
                createClientBuilder().setTimeout(Duration.ofSeconds(3)).build()) {
            server = VtnServer.start(writeConfig(describeVen("idle", "")), client, TIMEOUT);
            assertThat(ven.poll("idle").getMessageName()).isEqualTo("oadrDistributeEvent");
            cluster.stop(cluster.getReplicas().subList(1, 3));
            try {
                String poll = TestVen.createPayload("oadrPoll", "<ei:venID>idle</ei:venID>");
                assertThat(ven.post("OadrPoll", poll).statusCode()).isEqualTo(503);
            } finally {
                cluster.start();
            }
        }
    }

    /** The client's own timeout is longer than the test's, so only the request's timeout can end the wait. */
    @Test
    void timesARequestFromItsArrival() throws Exception {
        try (TrothClient client =
                createClientBuilder().setTimeout(Duration.ofMinutes(10)).build()) {
            server = VtnServer.start(writeConfig(describeVen("idle", "")), client, Duration.ofSeconds(1));
            cluster.stop(cluster.getReplicas().subList(1, 3));
            try {
                String poll = TestVen.createPayload("oadrPoll", "<ei:venID>idle</ei:venID>");
                assertThat(ven.post("OadrPoll", poll).statusCode()).isEqualTo(503);
            } finally {
                cluster.start();
            }
        }
    }

    @Test
    void answersRegistrationAndReportMessages() throws Exception {
        startServer("idle", "");
        String requestId = "<pyld:requestID>&lt;r&gt;</pyld:requestID>";

        Response query = ven.sendMessage("EiRegisterParty", "oadrQueryRegistration", requestId);
        assertThat(query.listTexts("requestID")).containsExactly("<r>");
        assertThat(query.listTexts("registrationID")).isEmpty();
        assertThat(ven.register("2.0a", true).getCode()).isEqualTo(454);
        assertThat(ven.register("2.0b", false).getCode()).isEqualTo(454);
        assertThat(List.of(
                        ven.sendMessage("EiReport", "oadrRegisterReport", requestId),
                        ven.sendMessage("EiReport", "oadrUpdateReport", requestId),
                        ven.sendMessage(
                                "EiRegisterParty",
                                "oadrCancelPartyRegistration",
                                requestId + "<ei:registrationID>idle</ei:registrationID>")))
                .allMatch(response -> response.getCode() == 200)
                .extracting(Response::getMessageName)
                .containsExactly("oadrRegisteredReport", "oadrUpdatedReport", "oadrCanceledPartyRegistration");
        assertThat(ven.sendMessage(
                                "EiRegisterParty",
                                "oadrCancelPartyRegistration",
                                requestId + "<ei:registrationID>other</ei:registrationID>")
                        .getCode())
                .isEqualTo(452);
        assertThat(ven.sendMessage("EiOpt", "oadrCancelOpt", requestId + "<ei:optID/><ei:venID>idle</ei:venID>")
                        .getCode())
                .isEqualTo(451);
    }

    @Test
    void servesOnlyConfiguredCertificateUnderItsOwnVenId() throws Exception {
        X509Bundle expired = new CertificateBuilder()
                .subject("CN=ven")
                .notBefore(Instant.now().minus(2, HOURS))
                .notAfter(Instant.now().minus(1, HOURS))
                .buildIssuedBy(authority);
        Files.writeString(directory.resolve("expired.pem"), expired.getCertificatePEM());
        server = VtnServer.start(
                writeConfig(describeVen("idle", "") + ", "
                        + describeVen("factory", "").replace("ven.pem", "expired.pem")),
                admin,
                TIMEOUT);
        X509Bundle sameSubject = new CertificateBuilder().subject("CN=ven").buildIssuedBy(authority);

        for (X509Bundle identity : new X509Bundle[] {null, sameSubject, expired}) {
            try (TestVen refused = new TestVen(identity, authority, ports.getBasePort())) {
                assertThatThrownBy(() -> refused.poll("factory")).isInstanceOf(IOException.class);
            }
        }
        assertThat(ven.poll("factory").getCode()).isEqualTo(452);
        assertThat(ven.requestEvents("factory").listTexts("eventID")).isEmpty();
    }

    @Test
    void refusesInvalidBodiesAndKeepsServing() throws Exception {
        startServer("idle", "");

        assertThat(ven.post("OadrPoll", "").statusCode()).isEqualTo(406);
        assertThat(ven.post("EiEvent", TestVen.createPayload("oadrCreatedEvent", ""))
                        .body())
                .contains("has no eiCreatedEvent");
        assertThat(ven.post("EiReport", " ".repeat(Payloads.MAX_BYTES + 1)).statusCode())
                .isEqualTo(413);
        assertThat(ven.post("EiQuote", "").statusCode()).isEqualTo(404);
        assertThat(ven.requestEvents("idle").getCode()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"resource": "org-01:typo", "certificate_files": ["ven.pem"]}     | vens[1].resource: resource
            {"resource": "org-02:pump", "certificate_files": ["ven.pem"]}     | must be a resource of org-01
            {"resource": "org-01:idle", "certificate_files": ["vtn.pem"]}     | have the same resource
            {"resource": "org-01:pump", "certificate_files": ["ven.pem"]}     | have the same certificate
            {"resource": "org-01:pump", "certificate_files": ["vtn.key"]}     | cannot read a certificate
            {"resource": "org-01:pump", "simple_level": 4}                    | vens[1].simple_level must be from 1 to 3
            {"resource": "org-01:heater", "certificate_files": ["vtn.pem"]}   | vens[1].sign is required
            {"resource": "org-01:heater", "sign": "NEGATIVE"}                 | vens[1].product is required
            """)
    void namesInvalidConfigurationField(String secondVen, String expectedMessage) throws Exception {
        Path configFile = writeConfig(describeVen("idle", "") + ", " + secondVen);
        StringWriter errors = new StringWriter();

        int exitStatus = Main.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(
                        "openadr",
                        "--dir=" + cluster.getDirectory(),
                        "--organization=" + ORGANIZATION,
                        "--config=" + configFile);

        assertThat(exitStatus).isEqualTo(1);
        assertThat(errors.toString()).contains(expectedMessage);
    }

    @Test
    void refusesAKeyThatIsNotTheCertificates() throws Exception {
        Path config = writeConfig(describeVen("idle", ""));
        Files.writeString(config, Files.readString(config).replace("vtn.pem", "ven.pem"));

        assertThatThrownBy(() -> VtnServer.start(config, admin, TIMEOUT))
                .hasMessageContaining("vtn.key is not the key of");
    }

    @Test
    void refusesUnusableStateDirectory() throws Exception {
        Path config = writeConfig(describeVen("idle", ""));
        Files.writeString(
                config, Files.readString(config).replace("\"vens\"", "\"state_directory\": \"vtn.pem\", \"vens\""));

        assertThatThrownBy(() -> VtnServer.start(config, admin, TIMEOUT))
                .hasMessageContaining("state_directory: cannot write");
    }

    /** Replaces a running server, as a restart does. */
    private void startServer(String resourceName, String moreFields) throws Exception {
        startServer(resourceName, moreFields, admin.withToken(agentToken));
    }

    private void startServer(String resourceName, String moreFields, TrothClient client) throws Exception {
        stopServer();
        createVen();
        server = VtnServer.start(writeConfig(describeVen(resourceName, moreFields)), client, TIMEOUT);
    }

    private TrothClient createClientWithoutHomeKeys() {
        return createBuilderWithoutHomeKeys().setToken(agentToken).build();
    }

    /** The cluster's only organization is the home too, so the client's file lists it under another id. */
    private TrothClientBuilder createBuilderWithoutHomeKeys() {
        Federation.Builder federation = cluster.getFederation().toBuilder();
        federation.getOrganizationsBuilder(0).setId("renamed");
        return createClientBuilder().setFederation(federation.build()).disableMembershipCheck();
    }

    private static String describeVen(String resourceName, String moreFields) {
        return """
                {"resource": "%s", "certificate_files": ["ven.pem"]%s}
                """.formatted(toId(resourceName), moreFields);
    }

    private Path writeConfig(String vens) throws IOException {
        return Files.writeString(directory.resolve("vtn.json"), """
                {"listen_address": "127.0.0.1:%d", "tls_certificate_file": "vtn.pem", "tls_key_file": "vtn.key",
                 "vens": [%s]}
                """.formatted(ports.getBasePort(), vens));
    }

    private TrothClientBuilder createClientBuilder() {
        ClusterOrganization organization = cluster.getOrganization(ORGANIZATION);
        return TrothClient.newBuilder()
                .setUrls(organization.getUrls())
                .setCaFile(cluster.getCaFile())
                .setToken(organization.adminToken())
                .setFederation(cluster.getFederation());
    }

    private void putResource(String name, String product) {
        await(admin.putResource(PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(ResourceTerms.newBuilder()
                        .setCapacityKw(100_000)
                        .setProduct(product)
                        .addAgents("vtn"))
                .build()));
    }

    /** The window lasts one hour, and its bounds have a fraction of a second, which OpenADR cannot express. */
    private void openRound(String name, long deadlineMillis, long offsetSeconds, long targetKw) {
        long startMillis = windowStart.plusSeconds(offsetSeconds).toEpochMilli() + 250;
        await(admin.openRound(OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(targetKw)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(
                                Window.newBuilder().setStartMillis(startMillis).setEndMillis(startMillis + 3_600_000)))
                .build()));
    }

    private static SubmitPledgeRequest createPledge(String roundName, String name, String resourceName, long kw) {
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(toId(roundName))
                .setName(name)
                .setTerms(
                        PledgeTerms.newBuilder().setResource(toId(resourceName)).setKw(kw))
                .build();
    }

    private void issueEffect(String name, long offsetSeconds) {
        issueEffect(name, "mill", offsetSeconds);
    }

    private void issueEffect(String name, String resourceName, long offsetSeconds) {
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound(name, System.currentTimeMillis() + 4_000, offsetSeconds, 1);
            await(admin.submitPledge(createPledge(name, name, resourceName, 1)));
        }
        await(admin.awaitOutcome(toId(name)));
    }

    private void issueLineEffect(String name) {
        putResource(name, "line");
        finalizeLinePledge(name);
    }

    private void finalizeLinePledge(String name) {
        putResource(name + "-load", "shed");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            openRound(name, System.currentTimeMillis() + 4_000, 0, 1);
            await(admin.submitPledge(createPledge(name, name, name, 300)));
            await(admin.submitPledge(createPledge(name, name + "-load", name + "-load", 1)));
        }
        await(admin.awaitOutcome(toId(name)));
    }

    private void declineEffect(String name) {
        await(admin.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId(toId(name))
                .setResponse(EFFECT_RESPONSE_DECLINED)
                .build()));
    }

    private EffectResponse getResponse(String roundName, String pledgeName) {
        return await(admin.getPledge(GetPledgeRequest.newBuilder()
                        .setRoundId(toId(roundName))
                        .setName(pledgeName)
                        .build()))
                .getEffectResponse();
    }

    private static String toId(String name) {
        return ORGANIZATION + ":" + name;
    }
}
