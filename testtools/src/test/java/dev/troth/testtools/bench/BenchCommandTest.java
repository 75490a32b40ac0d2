package dev.troth.testtools.bench;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.Main;
import dev.troth.cli.common.ExitStatus;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.Round;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs short benchmarks on two organizations of three processes. The history checker makes most of the assertions. */
class BenchCommandTest {
    private static TemporaryCluster temporary;

    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @BeforeAll
    static void startCluster() throws IOException {
        temporary = TemporaryCluster.create(new ClusterSpec(2, List.of(3)));
        BlockTimeFreeze.installAgent(temporary.getCluster());
        temporary.getCluster().start();
    }

    @AfterAll
    static void removeCluster() {
        temporary.close();
    }

    @Test
    void aStampedeHasNoConflictsAndRefusesEveryLatePledge() {
        JsonObject report = runBenchmark("stampede --pledges 3000 --late-pledges 100 --rate 200 --warmup 1");

        assertThat(report.getJsonObject("errors")).isEmpty();
        assertThat(report.getInteger("acknowledged")).isPositive();
        assertThat(report.getInteger("refused_late")).isGreaterThanOrEqualTo(100);
        assertThat(report.getInteger("acknowledged") + report.getInteger("refused_late"))
                .isEqualTo(3_100);
    }

    @Test
    void tracesEachRoundToItsParticipantsAndTheirFeeds() {
        JsonObject report = runBenchmark(
                "steady --feeds --rate 200 --warmup 1 --seconds 3 --first-pledge-lead 4s --last-pledge-lead 1s",
                rounds -> rounds.stream()
                        .anyMatch(round ->
                                round.getPledgedKw() >= round.getTerms().getTargetKw()));

        JsonObject trace = report.getJsonObject("trace").getJsonObject("all");
        assertThat(trace.getInteger("rounds")).isEqualTo(report.getInteger("rounds"));
        assertThat(trace.getJsonObject("feed").getInteger("rounds"))
                .isEqualTo(report.getInteger("finalized"))
                .isPositive();
        assertThat(trace.getJsonObject("last_answer").getInteger("rounds")).isPositive();
        assertThat(report.getDouble("deadline_to_feed_p50_ms")).isPositive();
    }

    @Test
    void reportsThePhasesOfEachGateWithMarketTerms() {
        JsonObject report = runBenchmark(
                "aligned --market --gates 2 --aligned-rounds 20 --round-size 10 --preload-rate 200 --rate 20 --warmup 1 --seconds 2",
                rounds -> rounds.stream()
                                .filter(round -> round.getTerms().getStandbyKw() > 0 && round.getPledgeCount() == 10)
                                .count()
                        == 40);

        assertThat(report.getLong("acknowledged_effects")).isPositive();
        assertThat(report.getJsonArray("gates")).hasSize(2).allSatisfy(element -> {
            JsonObject gate = (JsonObject) element;
            assertThat(gate.getInteger("finalized") + gate.getInteger("aborted"))
                    .isEqualTo(20);
            assertThat(gate.getJsonObject("phases").fieldNames())
                    .containsExactly("decided", "certified", "effects", "feed", "outcomes", "acknowledged");
        });
    }

    @Test
    void sharedCapacityIsCommittedExactlyOnceWhileAnOrganizationIsPaused() {
        JsonObject report = runBenchmark(
                "gridlock --resources 4 --pause-seconds 5 --rate 20 --warmup 1",
                rounds -> countRounds(rounds, 40_000, 1) == 60 && countRounds(rounds, 10_000, 2) == 60);

        // Two resources are each needed by 30 rounds, and two are each offered to 30 rounds that do not need them.
        JsonObject blocked = report.getJsonObject("other_rounds").getJsonObject("blocked");
        JsonObject fallback = report.getJsonObject("other_rounds").getJsonObject("fallback");
        assertThat(report.getJsonArray("faults")).hasSize(1);
        assertThat(report.getInteger("finalized") + blocked.getInteger("finalized"))
                .isEqualTo(2);
        assertThat(report.getInteger("aborted") + blocked.getInteger("aborted")).isEqualTo(58);
        assertThat(fallback.getInteger("finalized")).isEqualTo(60);
    }

    @Test
    void checksAnExportedRunFromItsFiles(@TempDir Path evidence) {
        JsonObject run = runBenchmark("stampede --pledges 300 --rate 50 --warmup 1 --export " + evidence);
        assertThat(run.fieldNames()).doesNotContain("correct");
        assertThat(executeCheck(evidence)).isEqualTo(ExitStatus.FAILURE);
        assertThat(errors.toString()).contains("has no exported logs");

        assertThat(execute("export " + evidence)).isEqualTo(ExitStatus.SUCCESS);
        output.getBuffer().setLength(0);
        assertThat(executeCheck(evidence)).as("%s", errors).isEqualTo(ExitStatus.SUCCESS);
        assertThat(new JsonObject(output.toString()).getInteger("checked_pledges"))
                .isGreaterThanOrEqualTo(run.getInteger("acknowledged"));
    }

    @Test
    void aReplicaWithAnEmptyDiskServesAWriteAgain() {
        JsonObject report = runBenchmark("recovery empty_disk --runs 1");

        assertThat(report.getDouble("first_write_ms")).isGreaterThan(report.getDouble("listening_ms"));
    }

    @Test
    void aPausedOrganizationReceivesAndAcknowledgesItsBacklog() {
        JsonObject report = runBenchmark("recovery backlog --messages 200 --runs 1");

        assertThat(report.getInteger("messages")).isGreaterThanOrEqualTo(200);
    }

    @Test
    void timesEveryPathAndChecksItsAnswer() {
        JsonObject report = runBenchmark(
                "paths --seconds 1 --rates 20 --round-sizes 70 --open-rounds 30",
                rounds -> rounds.stream()
                        .anyMatch(round -> round.getId().contains("closing70") && round.getPledgeCount() == 70));

        assertThat(report.fieldNames()).contains("stream_highest", "unary_at_20", "http_at_20", "open_round_70");
        assertThat(report.getJsonObject("finalized_round_70").getDouble("bundle_http_ms"))
                .isPositive();
        assertThat(report.getJsonObject("listing").getInteger("rounds")).isGreaterThanOrEqualTo(30);
    }

    @Test
    void refusesOptionsThatAreOutOfRangeOrContradictory() {
        assertThat(execute("steady --rate 0")).isEqualTo(ExitStatus.FAILURE);
        assertThat(execute("steady --organizations 8")).isEqualTo(ExitStatus.FAILURE);

        assertThat(output.toString()).isEmpty();
        assertThat(errors.toString()).contains("--rate=0 must be from 1 to", "--organizations describes a new cluster");
    }

    /** No deadline passes until the benchmark's undecided rounds, as their homes list them, satisfy {@code isSetUp}. */
    private JsonObject runBenchmark(String arguments, Predicate<List<Round>> isSetUp) {
        Cluster cluster = temporary.getCluster();
        List<TrothClient> clients = cluster.getOrganizations().stream()
                .map(organization -> TrothClient.newBuilder()
                        .setUrls(organization.getUrls())
                        .setCaFile(cluster.getCaFile())
                        .setToken(organization.adminToken())
                        .setFederation(cluster.getFederation())
                        .build())
                .toList();
        CompletableFuture<JsonObject> report;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            Set<String> earlierIds = listOwnRounds(clients).map(Round::getId).collect(Collectors.toSet());
            report = CompletableFuture.supplyAsync(() -> runBenchmark(arguments), Thread.ofPlatform()::start);
            while (!report.isDone()
                    && !isSetUp.test(listOwnRounds(clients)
                            .filter(round -> !earlierIds.contains(round.getId()))
                            .toList())) {
                sleepUninterruptibly(Duration.ofMillis(100));
            }
        } finally {
            clients.forEach(TrothClient::close);
        }
        return report.join();
    }

    private static Stream<Round> listOwnRounds(List<TrothClient> clients) {
        var request = ListRoundsRequest.newBuilder().setLimit(1000).build();
        return IntStream.range(0, clients.size())
                .boxed()
                .flatMap(index -> await(clients.get(index).listRounds(request)).getRoundsList().stream()
                        .filter(round -> round.getId().startsWith(ClusterSpec.formatOrganizationId(index))));
    }

    private static long countRounds(List<Round> rounds, long targetKw, int pledgeCount) {
        return rounds.stream()
                .filter(round -> round.getTerms().getTargetKw() == targetKw && round.getPledgeCount() == pledgeCount)
                .count();
    }

    private JsonObject runBenchmark(String arguments) {
        int exitStatus = execute(arguments);
        assertThat(exitStatus).as("%s%s", errors, output).isEqualTo(ExitStatus.SUCCESS);
        return new JsonObject(output.toString());
    }

    private int execute(String arguments) {
        List<String> command = new ArrayList<>(List.of(("bench " + arguments).split(" ")));
        command.addAll(List.of("--dir", temporary.getCluster().getDirectory().toString()));
        return executeCommand(command.toArray(String[]::new));
    }

    private int executeCheck(Path evidence) {
        return executeCommand("bench", "check", evidence.toString());
    }

    private int executeCommand(String... command) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(command);
    }
}
