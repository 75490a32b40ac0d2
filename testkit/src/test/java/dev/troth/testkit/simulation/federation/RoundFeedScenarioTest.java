package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OPENING;
import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME;
import static dev.troth.protocol.json.JsonLayout.formatEnum;
import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateStore;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An agent that follows its cursor receives each opening and outcome once, from any replica. */
class RoundFeedScenarioTest extends AgentScenario {
    private static final long HOUR_MILLIS = 3_600_000;

    private final long startMillis = simulation.getWallMillis();

    @Test
    void newReaderGetsTheOpenRoundsAndThenWhatFollows() {
        open(home, "ended", "shed", 1, Duration.ofSeconds(1));
        open(home, "first", "shed", 1, Duration.ofSeconds(10));
        open(home, "second", "shed", 1, Duration.ofSeconds(100));
        simulation.runFor(Duration.ofSeconds(3));
        var request = createRequest("").setLimit(1);
        var laterOnly = createRequest("now");

        assertThat(describe(readAll(request))).containsExactly("first OPEN", "second OPEN");
        assertThat(readAll(laterOnly)).isEmpty();
        open(participant, "own", "shed", 1, Duration.ofSeconds(100));
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(describe(readAll(request))).containsExactly("own OPEN", "first ABORTED");
        assertThat(describe(readAll(laterOnly))).containsExactly("own OPEN", "first ABORTED");
        assertThat(readAll(request)).isEmpty();
    }

    @Test
    void laterNewReadersGetExactlyTheRoundsThatAreOpenThen() {
        open(home, "ending", "shed", 1, Duration.ofSeconds(5));
        open(home, "long", "reserve", 2, Duration.ofSeconds(1_000));
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(describe(readAll(createRequest("").setLimit(1)))).containsExactly("ending OPEN", "long OPEN");

        // The second delay exceeds the time for which an unused index stays in memory.
        for (int delaySeconds : List.of(10, 70)) {
            String name = "own-" + delaySeconds;
            open(participant, name, "reserve", 1, Duration.ofSeconds(delaySeconds + 5));
            simulation.runFor(Duration.ofSeconds(delaySeconds));
            assertThat(describe(readAll(createRequest("").setLimit(1)))).containsExactly(name + " OPEN", "long OPEN");
            assertThat(describe(readAll(createRequest("").setHome("org-1").setProduct("reserve"))))
                    .containsExactly("long OPEN");
            assertThat(describe(readAll(createRequest("").setHome("org-2")))).containsExactly(name + " OPEN");
            assertThat(readAll(createRequest("").setProduct("shed"))).isEmpty();
        }
    }

    @Test
    void replicaWithoutAnIndexGivesTheSamePagesAndCursors() {
        Duration lifetime = Duration.ofSeconds(5);
        IntStream.range(0, 150)
                .mapToObj(index -> startOpening(home, "r" + index, "shed", 1, lifetime))
                .toList()
                .forEach(this::await);
        simulation.runFor(lifetime.multipliedBy(2));
        List<ListRoundUpdatesResponse> fromMemory = readPages(getReplica(0));
        checkpointAndRestart();
        StateStore store = (StateStore) getReplica(1).getStateReader();
        List<EncodedRow> rows = store.scan(new byte[] {0x65}, new byte[] {0x66}, Integer.MAX_VALUE);
        assertThat(rows).isNotEmpty();

        store.write(rows.stream().map(row -> new EncodedRow(row.key(), null)).toList());

        assertThat(fromMemory.stream().flatMap(page -> page.getUpdatesList().stream()))
                .hasSize(300)
                .doesNotHaveDuplicates();
        assertThat(readPages(getReplica(1))).isEqualTo(fromMemory);
        assertThat(readPages(getReplica(2))).isEqualTo(fromMemory);
    }

    @Test
    void pollWaitsForAnUpdateThatPassesEveryFilter() {
        var request = createRequest("")
                .setHome("org-1")
                .setProduct("reserve")
                .setWindowStartMillis(startMillis + 2 * HOUR_MILLIS)
                .setWindowEndMillis(startMillis + 3 * HOUR_MILLIS)
                .setWaitMillis(20_000);
        var opening = startRead(getReplica(0), request.setKind(ROUND_UPDATE_KIND_OPENING));
        var outcome = startRead(getReplica(1), request.setKind(ROUND_UPDATE_KIND_OUTCOME));
        var timedOut = startRead(getReplica(2), request.setProduct("other"));
        Duration lifetime = Duration.ofSeconds(2);
        open(home, "other-product", "shed", 2, lifetime);
        open(participant, "other-home", "reserve", 2, lifetime);
        open(home, "earlier", "reserve", 1, lifetime);
        open(home, "later", "reserve", 3, lifetime);
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(List.of(opening, outcome)).noneMatch(CompletableFuture::isDone);

        open(home, "match", "reserve", 2, lifetime);

        assertThat(describe(await(opening).getUpdatesList())).containsExactly("match OPEN");
        assertThat(describe(await(outcome).getUpdatesList())).containsExactly("match ABORTED");
        assertThat(timedOut).isNotDone();
        assertThat(await(timedOut).getUpdatesList()).isEmpty();
    }

    @Test
    void manyReadersGetUpdatesInBatchesAndDoNotDelayAnotherTopic() {
        var polls = IntStream.range(0, 4_000)
                .mapToObj(_ -> startRead(getReplica(0), createRequest("now").setWaitMillis(60_000)))
                .toList();
        var request =
                createRequest("now").setProduct("reserve").setWaitMillis(60_000).build();
        var filtered = send(getReplica(0), service -> service.listRoundUpdates(ADMIN, request));
        simulation.runFor(Duration.ofSeconds(3));

        open(participant, "first", "shed", 1, Duration.ofSeconds(100));
        open(participant, "second", "reserve", 1, Duration.ofSeconds(100));

        assertThat(describe(await(filtered).getUpdatesList())).containsExactly("second OPEN");
        assertThat(polls.stream().filter(CompletableFuture::isDone).count()).isLessThan(1_000);
        assertThat(polls).allMatch(poll -> await(poll).getUpdates(0).getId().endsWith("first"));
        assertThat(polls.stream()
                        .filter(poll -> poll.join().getUpdatesCount() == 2)
                        .count())
                .isGreaterThan(3_000);
    }

    @Test
    void refusesACursorOrAFilterThatCouldHideUpdates() {
        for (var request : List.of(
                createRequest("org-1:rounds:1:0"),
                createRequest("org-2:1"),
                createRequest("org-2:rounds:0:0"),
                createRequest("org-2:rounds:99999999999:0"),
                createRequest("org-2:rounds:1:0:garbage"),
                createRequest("").setHome("org-1:round"),
                createRequest("").setKindValue(9),
                createRequest("").setWindowStartMillis(2).setWindowEndMillis(2))) {
            assertRefused(
                    getReplica(0),
                    service -> service.listRoundUpdates(FIRST, request.build()),
                    ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        }
    }

    private static ListRoundUpdatesRequest.Builder createRequest(String after) {
        return ListRoundUpdatesRequest.newBuilder().setAfter(after);
    }

    private static List<String> describe(List<RoundUpdate> updates) {
        return updates.stream()
                .map(update -> Identifiers.getName(update.getId()) + " " + formatEnum(update.getStatus()))
                .toList();
    }

    /** Reads each page from another replica, and advances the cursor of {@code request}. */
    private List<RoundUpdate> readAll(ListRoundUpdatesRequest.Builder request) {
        List<RoundUpdate> updates = new ArrayList<>();
        for (int pageIndex = 0; ; pageIndex++) {
            ListRoundUpdatesResponse page = await(startRead(getReplica(pageIndex % 3), request));
            updates.addAll(page.getUpdatesList());
            request.setAfter(page.getNextCursor());
            if (!page.getHasMore()) {
                return updates;
            }
        }
    }

    /** Returns the first 300 updates in pages of 60. */
    private List<ListRoundUpdatesResponse> readPages(SimulatedReplica replica) {
        List<ListRoundUpdatesResponse> pages = new ArrayList<>();
        while (pages.size() < 5) {
            String cursor = pages.isEmpty() ? "0" : pages.getLast().getNextCursor();
            pages.add(await(startRead(replica, createRequest(cursor).setLimit(60))));
        }
        return pages;
    }

    private static CompletableFuture<ListRoundUpdatesResponse> startRead(
            SimulatedReplica replica, ListRoundUpdatesRequest.Builder builder) {
        ListRoundUpdatesRequest request = builder.build();
        return send(replica, service -> service.listRoundUpdates(FIRST, request));
    }

    private void open(SimulatedOrganization organization, String name, String product, int hour, Duration lifetime) {
        await(startOpening(organization, name, product, hour, lifetime));
    }

    /** The window is one hour long, and starts {@code hour} hours after the test did. */
    private CompletableFuture<?> startOpening(
            SimulatedOrganization organization, String name, String product, int hour, Duration lifetime) {
        var request = OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1)
                        .setProduct(product)
                        .setDeadlineMillis(simulation.getWallMillis() + lifetime.toMillis())
                        .setWindow(Window.newBuilder()
                                .setStartMillis(startMillis + hour * HOUR_MILLIS)
                                .setEndMillis(startMillis + (hour + 1) * HOUR_MILLIS)))
                .build();
        return send(organization.findLeader(), service -> service.openRound(ADMIN, request));
    }
}
