package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.PledgeResponse;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.Condition;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.protocol.json.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures what a home and a participant still acknowledge under too many HTTP pledges, and beside oversized ones. */
public final class OverloadBenchmark implements AutoCloseable {
    /** A pledge is sent at least this long before its deadline. */
    private static final Duration PLEDGE_LEAD = Duration.ofSeconds(3);

    private static final HttpSender.Timeouts TIMEOUTS =
            new HttpSender.Timeouts(Duration.ofMillis(250), Duration.ofSeconds(1), Duration.ofMillis(1_500));

    private static final long ROUND_INTERVAL_MILLIS = 50;
    /** Not counted, so that the queues have filled. */
    private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

    private static final int AGENT_COUNT = 300;
    /** Each has a thread, and a connection to every replica. */
    private static final int SENDER_COUNT = 3;

    private static final int MAX_OUTSTANDING_COUNT = 2_000;
    private static final int VALID_PLEDGES_PER_SECOND = 556;
    private static final int OVERSIZED_SENDER_COUNT = 6;
    private static final List<Integer> OVERSIZED_NODE_COUNTS = List.of(5_000, 100_000);

    private final PathFixture fixture;
    private final Duration stepDuration;
    private final Consumer<String> progress;
    private final List<String> resourceIds = new ArrayList<>();
    private final List<String> tokens = new ArrayList<>();
    private final List<HttpSender> senders;
    private int stepCount;

    public OverloadBenchmark(Cluster cluster, Duration stepDuration, Consumer<String> progress) {
        this.fixture = new PathFixture(cluster);
        this.stepDuration = stepDuration;
        this.progress = progress;
        for (int index = 0; index < AGENT_COUNT; index++) {
            resourceIds.add(fixture.putResource("agent" + index));
            tokens.add(await(fixture.getClient(PathFixture.PARTICIPANT)
                            .createToken(CreateTokenRequest.newBuilder()
                                    .setName(fixture.createName("agent" + index))
                                    .setRole(Role.ROLE_ADMIN)
                                    .build()))
                    .getSecret());
        }
        senders = Stream.generate(() -> new HttpSender(cluster, tokens, TIMEOUTS))
                .limit(SENDER_COUNT)
                .toList();
    }

    /** Offers {@code factor} times the capacity, which is the highest rate with a fixed number of pledges outstanding. */
    public JsonObject run(int factor) {
        long capacity = 0;
        for (int step = 0; step < 3; step++) {
            capacity = Math.max(capacity, measureGoodput(OptionalLong.empty()).getLong("acknowledged_per_s"));
        }
        JsonObject overload = measureGoodput(OptionalLong.of(Math.max(1, factor * capacity)));
        JsonObject report = new JsonObject()
                .put("capacity_per_s", capacity)
                .put("overload", overload)
                .put("percent_of_capacity", 100 * overload.getLong("acknowledged_per_s") / Math.max(1, capacity));
        var valid = new PledgePaths(fixture, LoadOptions.Transport.HTTP, "valid");
        report.put("valid_alone", valid.measureLatency(VALID_PLEDGES_PER_SECOND, stepDuration));
        for (int nodeCount : OVERSIZED_NODE_COUNTS) {
            report.put("valid_beside_" + nodeCount + "_nodes", measureBesideOversized(valid, nodeCount));
        }
        valid.cancelRounds();
        return report;
    }

    @Override
    public void close() {
        senders.forEach(HttpSender::close);
        fixture.close();
    }

    /** Sends open-loop at {@code pledgesPerSecond}, or closed-loop if that is empty. */
    private JsonObject measureGoodput(OptionalLong pledgesPerSecond) {
        long endNanos = SETTLING_TIME.plus(stepDuration).toNanos();
        var clock = new RunClock(Duration.ofSeconds(1));
        List<String> roundIds = openRounds(clock.toEpochMillis(PLEDGE_LEAD.toNanos()), getRoundIndex(endNanos) + 1);
        int permitCount = pledgesPerSecond.isPresent() ? Integer.MAX_VALUE : MAX_OUTSTANDING_COUNT;
        var permits = new Semaphore(permitCount);
        Queue<Long> latencies = new ConcurrentLinkedQueue<>();
        long startResendCount = countResends();
        int sentCount = 0;
        for (; ; sentCount++) {
            long dueNanos =
                    pledgesPerSecond.isPresent() ? sentCount * 1_000_000_000L / pledgesPerSecond.getAsLong() : 0;
            long sendNanos = clock.sleepUntil(dueNanos);
            if (sendNanos >= endNanos) {
                break;
            }
            permits.acquireUninterruptibly();
            var _ = submitPledge(roundIds.get(getRoundIndex(sendNanos)), sentCount)
                    .thenAccept(response -> {
                        long nowNanos = clock.getNanos();
                        if (response.isAccepted() && nowNanos >= SETTLING_TIME.toNanos() && nowNanos < endNanos) {
                            latencies.add(nowNanos - sendNanos);
                        }
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(permitCount);
        JsonObject report = new JsonObject()
                .put("offered_per_s", sentCount * 1_000_000_000L / endNanos)
                .put("acknowledged_per_s", latencies.size() * 1_000L / stepDuration.toMillis())
                .put("retries", countResends() - startResendCount);
        new Latencies(latencies.stream().mapToLong(Long::longValue)).writeTo(report, "ack");
        progress.accept(report.encode());
        return report;
    }

    private long countResends() {
        return senders.stream()
                .mapToLong(sender -> sender.getResendCount().orElseThrow())
                .sum();
    }

    private static int getRoundIndex(long sendNanos) {
        return (int) Math.ceilDiv(sendNanos, TimeUnit.MILLISECONDS.toNanos(ROUND_INTERVAL_MILLIS));
    }

    private List<String> openRounds(long firstDeadlineMillis, int roundCount) {
        String prefix = "step" + ++stepCount + "-";
        List<CompletableFuture<Round>> rounds = IntStream.range(0, roundCount)
                .mapToObj(index ->
                        fixture.openRound(prefix + index, index, firstDeadlineMillis + index * ROUND_INTERVAL_MILLIS))
                .toList();
        return rounds.stream().map(round -> await(round).getId()).toList();
    }

    private CompletableFuture<PledgeResponse> submitPledge(String roundId, int index) {
        int agentIndex = index % AGENT_COUNT;
        return senders.get(agentIndex * SENDER_COUNT / AGENT_COUNT)
                .submit(
                        PathFixture.PARTICIPANT,
                        agentIndex,
                        PathFixture.createPledge(roundId, resourceIds.get(agentIndex), index));
    }

    private JsonObject measureBesideOversized(PledgePaths valid, int nodeCount) {
        var terms = PledgeTerms.newBuilder().setResource(resourceIds.getFirst()).setKw(1);
        terms.getConditionBuilder()
                .getAnyOfBuilder()
                .addAllConditions(Collections.nCopies(
                        nodeCount, Condition.newBuilder().setTotalAtLeastKw(1).build()));
        Buffer body = Buffer.buffer(Json.printUtf8(terms));
        List<String> urls = fixture.getCluster()
                .getOrganizations()
                .get(PathFixture.PARTICIPANT)
                .getUrls();
        CompletableFuture<JsonObject> latency = CompletableFuture.supplyAsync(
                () -> valid.measureLatency(VALID_PLEDGES_PER_SECOND, stepDuration),
                Thread.ofPlatform().daemon()::start);
        var refusedCount = new LongAdder();
        RequestPipeline.sendAll(
                OVERSIZED_SENDER_COUNT,
                index -> CompletableFuture.runAsync(
                        () -> {
                            while (!latency.isDone()) {
                                senders.getFirst()
                                        .putInvalidBody(
                                                urls.get(index % urls.size()) + "/v1/rounds/a:b/pledges/oversized",
                                                tokens.getFirst(),
                                                body);
                                refusedCount.increment();
                            }
                        },
                        Thread.ofPlatform().daemon()::start));
        return await(latency).put("refused_per_s", refusedCount.sum() / stepDuration.toSeconds());
    }
}
