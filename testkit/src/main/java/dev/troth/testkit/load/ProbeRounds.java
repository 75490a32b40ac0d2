package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import io.vertx.core.json.JsonObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Clears a round of one pledge at a fixed rate, to show how other work at its home delays it. */
final class ProbeRounds {
    private static final long OPEN_MILLIS = 2_000;

    /** @param outcomeNanos from the deadline to the outcome at the pledge's organization */
    private record Sample(long pledgeNanos, long outcomeNanos, boolean isFinalized) {}

    private final TrothClient home;
    private final TrothClient owner;
    private final String resourceId;
    private final Window window;
    private final long intervalMillis;
    private int roundCount;

    ProbeRounds(TrothClient home, TrothClient owner, String name, Window window, int roundsPerSecond) {
        intervalMillis = 1_000 / roundsPerSecond;
        this.home = home;
        this.owner = owner;
        this.window = window;
        resourceId = await(owner.putResource(PutResourceRequest.newBuilder()
                        .setName(name)
                        .setTerms(ResourceTerms.newBuilder().setCapacityKw(1_000_000))
                        .build()))
                .getId();
    }

    /** Blocks. The deadlines run from {@code firstDeadlineMillis} until {@code end} completes, and then for 2 s. */
    JsonObject measureRounds(long firstDeadlineMillis, CompletableFuture<?> end) {
        List<CompletableFuture<Sample>> futures = new ArrayList<>();
        long deadlineMillis = Math.max(firstDeadlineMillis, System.currentTimeMillis() + OPEN_MILLIS);
        do {
            while (System.currentTimeMillis() < deadlineMillis - OPEN_MILLIS) {
                LockSupport.parkUntil(deadlineMillis - OPEN_MILLIS);
            }
            String name = Identifiers.getName(resourceId) + "-" + roundCount++;
            long roundDeadlineMillis = deadlineMillis;
            futures.add(CompletableFuture.supplyAsync(
                    () -> clearRound(name, roundDeadlineMillis), Thread::startVirtualThread));
            deadlineMillis += intervalMillis;
        } while (!end.isDone());
        List<Sample> samples = futures.stream().map(TrothClient::await).toList();
        JsonObject report = new JsonObject()
                .put("rounds", samples.size())
                .put(
                        "not_finalized",
                        samples.stream().filter(sample -> !sample.isFinalized()).count());
        new Latencies(samples.stream().mapToLong(Sample::pledgeNanos)).writeTo(report, "pledge");
        new Latencies(samples.stream().mapToLong(Sample::outcomeNanos)).writeTo(report, "outcome");
        return report;
    }

    /** A stall that makes the opening or the pledge late counts with its length. */
    private Sample clearRound(String name, long deadlineMillis) {
        long pledgeStartNanos = System.nanoTime();
        try {
            String roundId = await(home.openRound(OpenRoundRequest.newBuilder()
                            .setName(name)
                            .setTerms(RoundTerms.newBuilder()
                                    .setTargetKw(1)
                                    .setDeadlineMillis(deadlineMillis)
                                    .setWindow(window))
                            .build()))
                    .getId();
            pledgeStartNanos = System.nanoTime();
            await(owner.submitPledge(SubmitPledgeRequest.newBuilder()
                    .setRoundId(roundId)
                    .setName(name)
                    .setTerms(PledgeTerms.newBuilder().setResource(resourceId).setKw(1))
                    .build()));
            long pledgeNanos = System.nanoTime() - pledgeStartNanos;
            boolean isFinalized = await(owner.awaitOutcome(roundId)).getStatus() == RoundStatus.ROUND_STATUS_FINALIZED;
            return new Sample(pledgeNanos, getNanosSince(deadlineMillis), isFinalized);
        } catch (ApiException e) {
            if (getNanosSince(deadlineMillis) < 0) {
                throw e;
            }
            return new Sample(System.nanoTime() - pledgeStartNanos, getNanosSince(deadlineMillis), false);
        }
    }

    static long getNanosSince(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).until(Instant.now()).toNanos();
    }
}
