package dev.troth.node.api;

import static dev.troth.node.api.PledgeDispatcherTest.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.RoundView;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Round;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of a large round that arrive while the executor that decodes them is busy. */
class RoundReadsTest {
    private static final String LARGE_ROUND = "north:large";

    private final Queue<Runnable> bulkTasks = new ArrayDeque<>();
    private final RoundReads reads = createReads();
    private int snapshotCount;

    @Test
    void boundsTheSnapshotsThatWaitAndAnswersEveryRead() {
        List<CompletableFuture<Round>> views = startReads(new CompletableFuture<>());

        assertThat(snapshotCount).isLessThanOrEqualTo(10);
        assertThat(readRound("north:small", "", new CompletableFuture<>())).isCompleted();
        runBulkTasks();
        assertThat(views).allMatch(view -> view.resultNow().getId().equals(LARGE_ROUND));
    }

    @Test
    void dropsWaitingReadsWhoseCallsHaveEnded() {
        CompletableFuture<Boolean> callEnded = new CompletableFuture<>();
        List<CompletableFuture<Round>> views = startReads(callEnded);
        CompletableFuture<Round> remaining = readRound(LARGE_ROUND, "50", new CompletableFuture<>());

        callEnded.complete(true);

        assertThat(views).allMatch(CompletableFuture::isDone);
        runBulkTasks();
        assertThat(remaining).isCompleted();
        assertThat(snapshotCount).isLessThanOrEqualTo(11);
    }

    private List<CompletableFuture<Round>> startReads(CompletableFuture<?> callEnded) {
        return IntStream.range(0, 1_000)
                .mapToObj(index -> readRound(LARGE_ROUND, Integer.toString(index % 100), callEnded))
                .toList();
    }

    private CompletableFuture<Round> readRound(String roundId, String after, CompletableFuture<?> callEnded) {
        return reads.getRound(
                Caller.getDefaultInstance(),
                GetRoundRequest.newBuilder().setRoundId(roundId).setAfter(after).build(),
                callEnded);
    }

    private void runBulkTasks() {
        while (!bulkTasks.isEmpty()) {
            bulkTasks.remove().run();
        }
    }

    @SuppressWarnings("unchecked") // ReplicaService.read takes a function of StateQueries.
    private RoundReads createReads() {
        SerialExecutor direct = createStub(SerialExecutor.class, (_, _, arguments) -> {
            ((Runnable) arguments[0]).run();
            return null;
        });
        StateQueries queries = createStub(StateQueries.class, (_, method, arguments) -> {
            RoundView view = createView((String) arguments[0]);
            snapshotCount += method.getName().equals("getRound") ? 1 : 0;
            return method.getName().equals("countVisitedPledges") ? view.getVisitedPledgeCount() : view;
        });
        ReplicaService replica = createStub(
                ReplicaService.class,
                (_, _, arguments) ->
                        CompletableFuture.completedFuture(((Function<StateQueries, ?>) arguments[1]).apply(queries)));
        Environment environment = createStub(Environment.class, (_, _, _) -> 0L);
        return new RoundReads(
                replica,
                direct,
                direct,
                bulkTasks::add,
                new ReceiptReader(replica, direct),
                new WaitRegistry(environment, direct));
    }

    private static RoundView createView(String roundId) {
        return createStub(RoundView.class, (_, method, _) -> switch (method.getName()) {
            case "getVisitedPledgeCount" -> roundId.equals(LARGE_ROUND) ? 10_000 : 1;
            case "isOutcomeForwarded" -> false;
            case "listOpenAudience" -> List.of();
            case "toProto" -> Round.newBuilder().setId(roundId).build();
            default -> null;
        });
    }
}
