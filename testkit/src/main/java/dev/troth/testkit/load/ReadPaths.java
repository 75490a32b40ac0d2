package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;
import static dev.troth.testkit.load.PathFixture.HOME;
import static dev.troth.testkit.load.PathFixture.PARTICIPANT;
import static java.util.Objects.requireNonNull;

import dev.troth.client.TrothClient;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.protocol.Identifiers;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;

/** Times reads, one at a time. Each figure is a median in milliseconds, and each answer's size is checked. */
final class ReadPaths {
    private static final int MAX_PAGE_SIZE = 10_000;
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    private static final int MAX_HOLDER_COUNT = 1_000;
    private static final long POLL_WAIT_MILLIS = 60_000;

    private final PathFixture fixture;
    private final TrothClient home;
    private final TrothClient participant;
    private final Duration duration;

    /** Each read is repeated for {@code duration}, and at least once. */
    ReadPaths(PathFixture fixture, Duration duration) {
        this.fixture = fixture;
        this.home = fixture.getClient(HOME);
        this.participant = fixture.getClient(PARTICIPANT);
        this.duration = duration;
    }

    /** Reads an open round, and the one resource that has all of its pledges. */
    JsonObject measureOpenRound(String roundId, String resourceId, int pledgeCount) {
        JsonObject report = new JsonObject();
        for (boolean stale : new boolean[] {false, true}) {
            String suffix = stale ? "_stale_ms" : "_ms";
            var resource = GetResourceRequest.newBuilder()
                    .setName(Identifiers.getName(resourceId))
                    .setStale(stale)
                    .build();
            report.put("round" + suffix, timeRead(pledgeCount, () -> countPledges(roundId, stale)))
                    .put("pledge" + suffix, timeRead(1, () -> countReceipts(roundId, pledgeCount / 2, stale)))
                    .put(
                            "resource" + suffix,
                            timeRead(
                                    Math.min(pledgeCount, MAX_HOLDER_COUNT),
                                    () -> await(participant.getResource(resource))
                                            .getHoldersCount()));
        }
        return report.put("round_first_page_http_ms", timeFetch(HOME, "/v1/rounds/" + roundId));
    }

    /** Fills a round that closes after {@code fillTime}, and reads its effects, its outcome and its bundle. */
    JsonObject measureClosingRound(int pledgeCount, Duration fillTime) {
        String label = "closing" + pledgeCount;
        String resourceId = fixture.putResource(label);
        String cursor = findFeedEnd(resourceId);
        long deadlineMillis = System.currentTimeMillis() + fillTime.toMillis();
        String roundId = await(fixture.openRound(label, 0, deadlineMillis)).getId();
        fixture.fillRound(roundId, resourceId, pledgeCount);
        var poll = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setResource(resourceId)
                .setIncludeWarnings(false)
                .setLimit(1);
        await(participant.listEffects(poll.setWaitMillis(POLL_WAIT_MILLIS).build()));
        return new JsonObject()
                .put("deadline_to_first_effect_ms", System.currentTimeMillis() - deadlineMillis)
                .put("effects_ms", timeRead(pledgeCount, () -> countEffects(cursor, "")))
                .put("effects_of_resource_ms", timeRead(pledgeCount, () -> countEffects(cursor, resourceId)))
                .put(
                        "effects_first_page_http_ms",
                        timeFetch(
                                PARTICIPANT,
                                "/v1/effects?include_warnings=false&limit=" + MAX_PAGE_SIZE + "&after=" + cursor))
                .put("round_ms", timeRead(pledgeCount, () -> countPledges(roundId, false)))
                .put("pledge_ms", timeRead(1, () -> countReceipts(roundId, pledgeCount / 2, false)))
                .put("bundle_http_ms", timeFetch(HOME, "/v1/rounds/" + roundId + "/bundle"));
    }

    /** Opens {@code roundCount} rounds, which stay open, and lists them with those that the cluster already had. */
    JsonObject measureListing(int roundCount) {
        int expectedCount = countRounds() + roundCount;
        Duration openTime = RequestPipeline.sendAll(roundCount, index -> fixture.openRound("listed" + index, index));
        var firstPage = ListRoundsRequest.getDefaultInstance();
        return new JsonObject()
                .put("rounds", expectedCount)
                .put("opened_per_s", Math.round(1e9 * roundCount / openTime.toNanos()))
                .put(
                        "first_page_ms",
                        timeRead(
                                Math.min(expectedCount, DEFAULT_PAGE_SIZE),
                                () -> await(home.listRounds(firstPage)).getRoundsCount()))
                .put("first_page_http_ms", timeFetch(HOME, "/v1/rounds"))
                .put("all_pages_ms", timeRead(expectedCount, this::countRounds))
                .put("metrics_http_ms", timeFetch(HOME, "/metrics"));
    }

    int countPledges(String roundId, boolean stale) {
        return await(home.getRoundWithAllPledges(GetRoundRequest.newBuilder()
                        .setRoundId(roundId)
                        .setStale(stale)
                        .build()))
                .getPledgesCount();
    }

    private int countReceipts(String roundId, int pledgeIndex, boolean stale) {
        var request = GetPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(PathFixture.getPledgeName(roundId, pledgeIndex))
                .setStale(stale);
        return await(participant.getPledge(request.build())).hasReceipt() ? 1 : 0;
    }

    /** {@code resourceId} has no effect, so the first page skips the whole feed. */
    private String findFeedEnd(String resourceId) {
        return await(participant.listEffects(
                        ListEffectsRequest.newBuilder().setResource(resourceId).build()))
                .getNextCursor();
    }

    private int countEffects(String cursor, String resourceId) {
        var request = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setResource(resourceId)
                .setIncludeWarnings(false)
                .setLimit(MAX_PAGE_SIZE);
        for (int count = 0; ; ) {
            ListEffectsResponse page = await(participant.listEffects(request.build()));
            count += page.getEffectsCount();
            if (page.getEffectsCount() < MAX_PAGE_SIZE) {
                return count;
            }
            request.setAfter(page.getNextCursor());
        }
    }

    private int countRounds() {
        var request = ListRoundsRequest.newBuilder();
        int count = 0;
        do {
            ListRoundsResponse page = await(home.listRounds(request.build()));
            count += page.getRoundsCount();
            request.setAfter(page.getNextCursor());
        } while (!request.getAfter().isEmpty());
        return count;
    }

    private double timeFetch(int organizationIndex, String target) {
        return timeRepeatedly(() -> fixture.drainBody(organizationIndex, target));
    }

    private double timeRead(int expectedCount, IntSupplier read) {
        return timeRepeatedly(() -> {
            int count = read.getAsInt();
            if (count != expectedCount) {
                throw new IllegalStateException("a read returned " + count + " items, expected " + expectedCount);
            }
        });
    }

    private double timeRepeatedly(Runnable read) {
        LongStream.Builder latencies = LongStream.builder();
        long startNanos = System.nanoTime();
        long lastNanos = startNanos;
        do {
            read.run();
            long nowNanos = System.nanoTime();
            latencies.add(nowNanos - lastNanos);
            lastNanos = nowNanos;
        } while (lastNanos - startNanos < duration.toNanos());
        return requireNonNull(new Latencies(latencies.build()).getPercentileMillis(0.5));
    }
}
