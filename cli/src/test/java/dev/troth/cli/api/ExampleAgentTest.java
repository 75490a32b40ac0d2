package dev.troth.cli.api;

import static dev.troth.cli.api.SharedCluster.HOME;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs both example agents on a feed that has an ended, a declined and a current effect, in this order. */
@ExtendWith(SharedCluster.class)
class ExampleAgentTest {
    /** Also the product, which no other test uses. */
    private static final String RESOURCE_NAME = "replay";

    private static final String RESOURCE_ID = HOME + ":" + RESOURCE_NAME;

    private static Cluster cluster;
    private static String adminToken;

    @BeforeAll
    static void issueEffects(Cluster sharedCluster) {
        cluster = sharedCluster;
        adminToken = cluster.getOrganization(HOME).adminToken();
        try (TrothClient client = createAdminClient()) {
            await(client.putResource(PutResourceRequest.newBuilder()
                    .setName(RESOURCE_NAME)
                    .setTerms(ResourceTerms.newBuilder().setCapacityKw(10).setProduct(RESOURCE_NAME))
                    .build()));
            // The round must finalize within its window, which ends while the next two rounds are open.
            clearRound(client, "replay-ended", 7_000);
            clearRound(client, "replay-declined", 3_600_000);
            clearRound(client, "replay-current", 3_600_000);
            await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                    .setEffectId(HOME + ":replay-declined")
                    .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                    .build()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void keepsOnlyCurrentEffectAfterCursorIsCorrupted(String language, @TempDir Path directory) throws Exception {
        Process agent = startAgent(
                cluster.getFederationFile(),
                language,
                RESOURCE_ID,
                adminToken,
                Files.write(directory.resolve("cursor"), new byte[] {0, -1}));
        try {
            List<String> actions = agent.inputReader()
                    .lines()
                    .filter(line -> line.contains("effect org-01:"))
                    .map(line -> line.replaceAll(".*effect org-01:replay-(\\w+: \\w+).*", "$1"))
                    .takeWhile(action -> !action.equals("declined: cancel"))
                    .filter(action -> action.endsWith("discharge"))
                    .toList();

            assertThat(actions).containsExactly("current: discharge");
        } finally {
            agent.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void reportsRefusedToken(String language, @TempDir Path directory) throws Exception {
        Process agent = startAgent(
                cluster.getFederationFile(), language, RESOURCE_ID, "x".repeat(32), directory.resolve("cursor"));

        assertThat(agent.inputReader().lines().toList()).anyMatch(line -> line.contains("token"));
        assertThat(agent.waitFor()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void replacesPledgeAfterScheduleChangeAndRestart(String language, @TempDir Path directory) throws Exception {
        String name = "revision-" + language;
        long deadlineMillis = System.currentTimeMillis() + 86_400_000;
        Window window = Window.newBuilder()
                .setStartMillis(deadlineMillis)
                .setEndMillis(deadlineMillis + 3_600_000)
                .build();
        try (TrothClient client = createAdminClient()) {
            await(client.openRound(OpenRoundRequest.newBuilder()
                    .setName(name)
                    .setTerms(RoundTerms.newBuilder()
                            .setTargetKw(1)
                            .setProduct(name)
                            .setDeadlineMillis(deadlineMillis)
                            .setWindow(window))
                    .build()));
            var put = PutResourceRequest.newBuilder().setName(name);
            var step =
                    put.getTermsBuilder().setProduct(name).addScheduleBuilder().setWindow(window);
            // Each run of the agent starts with the first capacity, and gets the second after it has pledged.
            for (List<Integer> capacitiesKw : List.of(List.of(50, 39), List.of(50, 60))) {
                step.setCapacityKw(capacitiesKw.getFirst());
                put.setIfVersion(await(client.putResource(put.build())).getVersion());
                Process agent = startAgent(
                        cluster.getFederationFile(),
                        language,
                        HOME + ":" + name,
                        adminToken,
                        directory.resolve("cursor"));
                try {
                    awaitOnlyPledge(client, agent, name, capacitiesKw.getFirst());
                    step.setCapacityKw(capacitiesKw.getLast());
                    put.setIfVersion(await(client.putResource(put.build())).getVersion());
                    awaitOnlyPledge(client, agent, name, capacitiesKw.getLast());
                } finally {
                    agent.destroyForcibly().waitFor();
                }
            }
            await(client.cancelRound(CancelRoundRequest.newBuilder()
                    .setRoundId(HOME + ":" + name)
                    .build()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void withdrawsAPledgeWhoseOfferFallsToZeroAndPledgesAgain(String language, @TempDir Path directory)
            throws Exception {
        record Step(String product, int capacityKw, int expectedKw) {}
        String name = "withdrawal-" + language;
        var available = new Step(name, 50, 50);
        var otherProduct = new Step("never-requested", 50, 0);
        // The first step of a run precedes the agent's start.
        List<List<Step>> runs = List.of(
                List.of(available, new Step(name, 0, 0), available, otherProduct),
                List.of(available),
                List.of(otherProduct));
        long deadlineMillis = System.currentTimeMillis() + 86_400_000;
        var open = OpenRoundRequest.newBuilder().setName(name);
        open.getTermsBuilder()
                .setTargetKw(1)
                .setProduct(name)
                .setDeadlineMillis(deadlineMillis)
                .getWindowBuilder()
                .setStartMillis(deadlineMillis)
                .setEndMillis(deadlineMillis + 3_600_000);
        try (TrothClient client = createAdminClient()) {
            await(client.openRound(open.build()));
            Consumer<Step> putTerms = step -> await(client.prepareResourceUpdate(
                            name,
                            terms -> terms.setProduct(step.product())
                                    .setCapacityKw(50)
                                    .clearSchedule()
                                    .addScheduleBuilder()
                                    .setWindow(open.getTerms().getWindow())
                                    .setCapacityKw(step.capacityKw()))
                    .thenCompose(client::putResource));
            for (List<Step> steps : runs) {
                putTerms.accept(steps.getFirst());
                Process agent = startAgent(
                        cluster.getFederationFile(),
                        language,
                        HOME + ":" + name,
                        adminToken,
                        directory.resolve("cursor"));
                try {
                    for (Step step : steps) {
                        putTerms.accept(step);
                        awaitOnlyPledge(client, agent, name, step.expectedKw());
                    }
                } finally {
                    agent.destroyForcibly().waitFor();
                }
            }
            await(client.cancelRound(CancelRoundRequest.newBuilder()
                    .setRoundId(HOME + ":" + name)
                    .build()));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "python"})
    void raisesItsOfferAfterAFirmPledgeIsWithdrawn(String language, @TempDir Path directory) throws Exception {
        String name = "held-" + language;
        String id = HOME + ":" + name;
        long deadlineMillis = System.currentTimeMillis() + 86_400_000;
        var open = OpenRoundRequest.newBuilder().setName(name);
        open.getTermsBuilder()
                .setTargetKw(1)
                .setProduct(name)
                .setDeadlineMillis(deadlineMillis)
                .getWindowBuilder()
                .setStartMillis(deadlineMillis)
                .setEndMillis(deadlineMillis + 3_600_000);
        try (TrothClient client = createAdminClient()) {
            await(client.putResource(PutResourceRequest.newBuilder()
                    .setName(name)
                    .setTerms(ResourceTerms.newBuilder().setCapacityKw(40).setProduct(name))
                    .build()));
            await(client.openRound(open.build()));
            await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                    .setRoundId(id)
                    .setName(name)
                    .setTerms(PledgeTerms.newBuilder().setResource(id).setKw(1))
                    .build()));
            Process agent =
                    startAgent(cluster.getFederationFile(), language, id, adminToken, directory.resolve("cursor"));
            try {
                assertThat(agent.inputReader().lines().anyMatch(line -> line.contains(id) && line.endsWith("ACCEPTED")))
                        .isTrue();
                await(client.withdrawPledge(WithdrawPledgeRequest.newBuilder()
                        .setRoundId(id)
                        .setName(name)
                        .build()));
                awaitOnlyPledge(client, agent, name, 40);
            } finally {
                agent.destroyForcibly().waitFor();
            }
            await(client.cancelRound(
                    CancelRoundRequest.newBuilder().setRoundId(id).build()));
        }
    }

    @Test
    void claimsAnEffectAndStartsItAgainAfterARestart(@TempDir Path directory) throws Exception {
        Path cursorFile = directory.resolve("cursor");
        // The later runs resume at the cursor, which has passed the effect.
        for (String language : List.of("python", "java", "python")) {
            Process agent =
                    startAgent(cluster.getFederationFile(), language, RESOURCE_ID, adminToken, cursorFile, "first");
            try {
                assertThat(agent.inputReader()
                                .lines()
                                .anyMatch(line -> line.endsWith("replay-current: start the discharge")))
                        .as(language)
                        .isTrue();
                while (!Files.exists(cursorFile) && agent.isAlive()) {
                    Thread.sleep(20);
                }
            } finally {
                agent.destroyForcibly().waitFor();
            }
        }
        try (TrothClient client = createAdminClient()) {
            assertThatThrownBy(() -> await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                            .setEffectId(HOME + ":replay-current")
                            .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                            .setInstance("second")
                            .build())))
                    .hasMessageContaining("is claimed by instance=first");
        }
    }

    /** With an {@code expectedKw} of 0, it awaits no pledge. {@link #startAgent}'s timeout bounds the wait. */
    private static void awaitOnlyPledge(TrothClient client, Process agent, String resourceName, long expectedKw)
            throws InterruptedException {
        var request = GetResourceRequest.newBuilder().setName(resourceName).build();
        while (true) {
            List<EscrowHolder> holders = await(client.getResource(request)).getHoldersList();
            if (expectedKw == 0
                    ? holders.isEmpty()
                    : holders.size() == 1
                            && holders.getFirst().getKw() == expectedKw
                            && !holders.getFirst().getPending()) {
                return;
            }
            assertThat(agent.isAlive())
                    .as("expectedKw=%d, holders=%s", expectedKw, holders)
                    .isTrue();
            Thread.sleep(50);
        }
    }

    private static TrothClient createAdminClient() {
        return TrothClient.newBuilder()
                .setUrls(cluster.getOrganization(HOME).getUrls())
                .setFederation(cluster.getFederation())
                .setToken(adminToken)
                .build();
    }

    /** The window starts at the round's deadline. */
    private static void clearRound(TrothClient client, String name, long windowMillis) {
        try (var freeze = BlockTimeFreeze.begin(cluster)) {
            long deadlineMillis = System.currentTimeMillis() + 4_000;
            await(client.openRound(OpenRoundRequest.newBuilder()
                    .setName(name)
                    .setTerms(RoundTerms.newBuilder()
                            .setTargetKw(1)
                            .setProduct(RESOURCE_NAME)
                            .setDeadlineMillis(deadlineMillis)
                            .setWindow(Window.newBuilder()
                                    .setStartMillis(deadlineMillis)
                                    .setEndMillis(deadlineMillis + windowMillis)))
                    .build()));
            await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                    .setRoundId(HOME + ":" + name)
                    .setName(name)
                    .setTerms(PledgeTerms.newBuilder().setResource(RESOURCE_ID).setKw(1))
                    .build()));
            freeze.advanceTo(Instant.ofEpochMilli(deadlineMillis + 1));
            assertThat(await(client.awaitOutcome(HOME + ":" + name)).getCommittedKw())
                    .isEqualTo(1);
        }
    }

    static Process startAgent(Path federationFile, String language, String resourceId, String token, Path cursorFile)
            throws IOException {
        return startAgent(federationFile, language, resourceId, token, cursorFile, "");
    }

    private static Process startAgent(
            Path federationFile, String language, String resourceId, String token, Path cursorFile, String instance)
            throws IOException {
        List<String> command = new ArrayList<>(
                language.equals("python")
                        ? List.of(PythonClientTest.findInterpreter(), "-B", "../examples/python/battery_agent.py")
                        : List.of(
                                System.getProperty("java.home") + "/bin/java",
                                // The oldest Java release that the SDK supports.
                                "--source=21",
                                "-cp",
                                System.getProperty("java.class.path"),
                                "../examples/java/BatteryAgent.java"));
        command.addAll(List.of(federationFile.toString(), resourceId, cursorFile.toString()));
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("TROTH_TOKEN", token);
        builder.environment().put("TROTH_INSTANCE", instance);
        builder.environment().put("PYTHONPATH", "../python");
        Process agent = builder.start();
        // Ends a blocked read if the agent prints too few lines.
        CompletableFuture.delayedExecutor(2, TimeUnit.MINUTES).execute(agent::destroy);
        return agent;
    }
}
