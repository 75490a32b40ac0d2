package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.testkit.load.LoadOptions.Transport;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Times the pledges of one transport, from the participant to the home and back. */
final class PledgePaths {
    private static final int ROUND_COUNT = 16;
    private static final int RESOURCE_COUNT = 7;
    private static final double NANOS_PER_SECOND = 1e9;

    /** Fewer than one token's admission share on each replica. */
    private static final int MAX_OUTSTANDING_CALLS = 2_000;

    private static final int MAX_OUTSTANDING_STREAMED_PLEDGES = 10_000;

    private final PathFixture fixture;
    private final PledgeSender sender;
    private final int maxOutstandingCount;
    private final List<String> roundIds;
    private final List<String> resourceIds;
    private int sentCount;

    /** {@code label} names the rounds and resources, and must be new for {@code fixture}. */
    PledgePaths(PathFixture fixture, Transport transport, String label) {
        this.fixture = fixture;
        sender = fixture.getSender(transport);
        maxOutstandingCount = transport == Transport.STREAM ? MAX_OUTSTANDING_STREAMED_PLEDGES : MAX_OUTSTANDING_CALLS;
        roundIds = IntStream.range(0, ROUND_COUNT)
                .mapToObj(index -> await(fixture.openRound(label + index, 0)).getId())
                .toList();
        resourceIds = IntStream.range(0, RESOURCE_COUNT)
                .mapToObj(index -> fixture.putResource(label + index))
                .toList();
    }

    /** Keeps a fixed number of pledges outstanding. The CPU times are those of all replicas, and of this process. */
    JsonObject measureHighestRate(Duration duration) {
        UsageMonitor usage = new UsageMonitor(fixture.getCluster());
        UsageMonitor.Sample start = usage.takeSample(System.nanoTime());
        int firstIndex = sentCount;
        Queue<CompletableFuture<?>> outstanding = new ArrayDeque<>();
        while (System.nanoTime() - start.nanos() < duration.toNanos()) {
            outstanding.add(submitNext());
            if (outstanding.size() == maxOutstandingCount) {
                await(outstanding.remove());
            }
        }
        outstanding.forEach(CompletableFuture::join);
        UsageMonitor.Sample end = usage.takeSample(System.nanoTime());
        int count = sentCount - firstIndex;
        return new JsonObject()
                .put("per_s", Math.round(count * NANOS_PER_SECOND / (end.nanos() - start.nanos())))
                .put(
                        "server_cpu_us",
                        end.local()
                                ? Math.round(1e6 * (end.serverCpuSeconds() - start.serverCpuSeconds()) / count)
                                : null)
                .put("client_cpu_us", Math.round(1e6 * (end.driverCpuSeconds() - start.driverCpuSeconds()) / count));
    }

    /** Sends open-loop, and times each acknowledgement from its pledge's intended send time. */
    JsonObject measureLatency(int pledgesPerSecond, Duration duration) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Long>> latencies = IntStream.range(
                        0, (int) (pledgesPerSecond * duration.toMillis() / 1_000))
                .mapToObj(index -> {
                    long dueNanos = startNanos + (long) (index * NANOS_PER_SECOND / pledgesPerSecond);
                    while (dueNanos - System.nanoTime() > 0) {
                        LockSupport.parkNanos(dueNanos - System.nanoTime());
                    }
                    return submitNext().thenApply(_ -> System.nanoTime() - dueNanos);
                })
                .toList();
        JsonObject report = new JsonObject();
        new Latencies(latencies.stream().mapToLong(CompletableFuture::join)).writeTo(report, "ack");
        return report;
    }

    void cancelRounds() {
        roundIds.forEach(fixture::cancelRound);
    }

    private CompletableFuture<?> submitNext() {
        int index = sentCount++;
        return PathFixture.submit(
                sender, roundIds.get(index % ROUND_COUNT), resourceIds.get(index % RESOURCE_COUNT), index);
    }
}
