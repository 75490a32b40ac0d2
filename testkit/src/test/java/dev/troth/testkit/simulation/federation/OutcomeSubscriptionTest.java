package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.node.api.ResponseStream;
import dev.troth.proto.ApiError;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A subscriber of WatchOutcomes gets each outcome once and in log order, from any replica and at any pace. */
class OutcomeSubscriptionTest extends TwoOrganizationScenario {
    private static final Duration LIFETIME = Duration.ofSeconds(3);

    private static final class Subscriber implements ResponseStream<OutcomeBatch> {
        final List<OutcomeBatch> batches = new ArrayList<>();
        final CompletableFuture<Boolean> closed = new CompletableFuture<>();
        CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);

        @Override
        public CompletionStage<?> write(OutcomeBatch batch) {
            batches.add(batch);
            return written;
        }

        @Override
        public void end(ApiError error) {
            closed.completeExceptionally(new ApiException(error));
        }

        @Override
        public CompletionStage<?> getClosed() {
            return closed;
        }

        List<String> listRoundIds() {
            return batches.stream()
                    .flatMap(batch -> batch.getOutcomesList().stream())
                    .map(RoundOutcome::getRoundId)
                    .toList();
        }
    }

    @Test
    void resumesAtAnotherReplicaWhileRoundsKeepClosing() {
        closeRounds("earlier", 2);
        Subscriber first = subscribe(0, WatchOutcomesRequest.newBuilder());
        closeRounds("first", 3);
        first.closed.complete(true);
        closeRounds("missed", 1_100);
        IntStream.range(0, 200)
                .mapToObj(index -> send(home.findLeader(), openRound("later" + index, 1, LIFETIME.plusMillis(index))))
                .toList()
                .forEach(this::await);
        simulation.runFor(LIFETIME);

        Subscriber second = subscribe(
                1,
                WatchOutcomesRequest.newBuilder()
                        .setAfter(first.batches.getLast().getNextCursor()));
        closeRounds("last", 1);

        List<String> expectedIds = listFeedIds(2);
        assertThat(first.listRoundIds()).isEqualTo(expectedIds.subList(2, 5));
        assertThat(second.listRoundIds()).hasSize(1_301).isEqualTo(expectedIds.subList(5, expectedIds.size()));
        assertThat(second.batches.getFirst().getOutcomesList()).isEmpty();
        assertThat(second.batches.get(1).getCertifiedAtMillis()).isZero();
        assertThat(second.batches.getLast().getCertifiedAtMillis()).isPositive();
    }

    @Test
    void slowSubscriberGetsOnePageAtATime() {
        closeRounds("round", 1_100);
        Subscriber subscriber = new Subscriber();
        subscriber.written = new CompletableFuture<>();

        subscribe(0, WatchOutcomesRequest.newBuilder().setAfter("0"), subscriber);
        closeRounds("later", 1);
        assertThat(subscriber.listRoundIds()).hasSize(1_000);
        subscriber.written.complete(true);
        simulation.runFor(LIFETIME);

        assertThat(subscriber.listRoundIds()).hasSize(1_101).isEqualTo(listFeedIds(0));
    }

    @Test
    void omitsTheRoundsOfOtherHomesWithoutOwnPledges() {
        Subscriber live = subscribe(0, WatchOutcomesRequest.newBuilder().setOmitBystanders(true));
        call(home.findLeader(), openRound("pledged", 1, LIFETIME));
        simulation.runFor(Duration.ofSeconds(1));
        call(getReplica(0), submit("org-1:pledged", "pledge", "org-2:plant"));
        call(getReplica(0), openRound("own", 1, LIFETIME));
        closeRounds("unpledged", 1);

        Subscriber resumed = subscribe(
                1,
                WatchOutcomesRequest.newBuilder()
                        .setOmitBystanders(true)
                        .setAfter(live.batches.getFirst().getNextCursor()));

        assertThat(listFeedIds(0)).hasSize(3);
        assertThat(live.listRoundIds()).containsExactly("org-1:pledged", "org-2:own");
        assertThat(resumed.listRoundIds()).isEqualTo(live.listRoundIds());
    }

    @Test
    void refusesACursorThatCouldHideOutcomes() {
        for (String cursor : List.of("org-1:rounds:1:0", "org-2:rounds:99999999999:0", "1~org-2:rounds:1:0", "x")) {
            Subscriber subscriber =
                    subscribe(0, WatchOutcomesRequest.newBuilder().setAfter(cursor));

            assertThat(subscriber.batches).isEmpty();
            assertThatThrownBy(subscriber.closed::join).hasMessageContaining("after");
        }
    }

    private Subscriber subscribe(int replicaIndex, WatchOutcomesRequest.Builder request) {
        return subscribe(replicaIndex, request, new Subscriber());
    }

    private Subscriber subscribe(int replicaIndex, WatchOutcomesRequest.Builder request, Subscriber subscriber) {
        getReplica(replicaIndex).execute(service -> service.watchOutcomes(ADMIN, request.build(), subscriber));
        simulation.runUntil(
                "the subscription is answered",
                () -> !subscriber.batches.isEmpty() || subscriber.closed.isDone(),
                Duration.ofSeconds(30));
        return subscriber;
    }

    private void closeRounds(String prefix, int count) {
        IntStream.range(0, count)
                .mapToObj(index -> send(home.findLeader(), openRound(prefix + index, 1, LIFETIME)))
                .toList()
                .forEach(this::await);
        simulation.runFor(LIFETIME.multipliedBy(3));
    }

    private List<String> listFeedIds(int replicaIndex) {
        var request = ListRoundUpdatesRequest.newBuilder()
                .setAfter("0")
                .setKind(RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME)
                .setLimit(10_000)
                .build();
        return call(getReplica(replicaIndex), service -> service.listRoundUpdates(ADMIN, request))
                .getUpdatesList()
                .stream()
                .map(RoundUpdate::getId)
                .toList();
    }
}
