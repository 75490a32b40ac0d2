package dev.troth.node.api;

import dev.troth.core.view.RoundView;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Event;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Answers reads of one round. Concurrent reads of a page share its snapshot, its receipt and its decoding. */
final class RoundReads {
    /** A view of this many pledges takes about 5 ms. */
    private static final int MAX_SMALL_VIEW_PLEDGE_COUNT = 4_000;

    /** Decoded conditions can take 40 times as much. */
    private static final int MAX_PAGE_TERMS_BYTES = 1 << 20;

    /** Followed by a round id, it is signalled by that round's outcome. No round id has a space. */
    private static final String OUTCOME_KEY_PREFIX = "outcome ";

    private record PageKey(String roundId, String after, int limit) {}

    /** The reads of one page that have not taken their snapshot yet. */
    private static final class Batch {
        final Map<String, CompletableFuture<Round>> viewsBySubject = new LinkedHashMap<>();

        /** Null unless a caller may see every pledge. */
        @Nullable
        CompletableFuture<Round> fullView;

        CompletableFuture<Round> addReader(Caller caller) {
            if (caller.getRole() == Role.ROLE_AGENT) {
                return viewsBySubject.computeIfAbsent(caller.getSubject(), _ -> new CompletableFuture<>());
            }
            if (fullView == null) {
                fullView = new CompletableFuture<>();
            }
            return fullView;
        }

        void fail(ApiError error) {
            ApiException failure = new ApiException(error);
            viewsBySubject.values().forEach(view -> view.completeExceptionally(failure));
            if (fullView != null) {
                fullView.completeExceptionally(failure);
            }
        }
    }

    private record Snapshot(@Nullable RoundView view, List<AgentRounds.Agent> agents) {}

    private final ReplicaService replica;
    private final Executor apiExecutor;
    private final Executor smallViewExecutor;
    private final Executor bulkExecutor;
    private final ReceiptReader receipts;
    private final WaitRegistry waiters;

    /** Guarded by this. */
    private final Map<PageKey, Batch> openBatches = new HashMap<>();

    /**
     * A round's pledges are decoded and solved on {@code smallViewExecutor}, so that no effect waits for them. A large
     * view uses {@code bulkExecutor}, so that no small round does. {@code waiters} runs on {@code apiExecutor}.
     */
    RoundReads(
            ReplicaService replica,
            Executor apiExecutor,
            Executor smallViewExecutor,
            Executor bulkExecutor,
            ReceiptReader receipts,
            WaitRegistry waiters) {
        this.replica = replica;
        this.apiExecutor = apiExecutor;
        this.smallViewExecutor = smallViewExecutor;
        this.bulkExecutor = bulkExecutor;
        this.receipts = receipts;
        this.waiters = waiters;
    }

    /** Takes a block's participation events, on the API executor. */
    void signalWaiters(List<Event> events) {
        if (waiters.isEmpty()) {
            return;
        }
        for (Event event : events) {
            waiters.signal(event.getActorId());
            if (event.getParticipation().hasOutcomeApplied()) {
                waiters.signal(OUTCOME_KEY_PREFIX + event.getActorId());
            }
        }
    }

    CompletableFuture<Round> getRound(Caller caller, GetRoundRequest request, CompletionStage<?> callEnded) {
        String roundId = request.getRoundId();
        Parameters.requireId("round_id", roundId);
        int limit = Parameters.getLimit(request.getLimit(), ApiLimits.MAX_PAGE_SIZE);
        Duration wait = Parameters.getWait(request.getWaitMillis());
        // The first read sets the consistency. Later ones are local, and cannot observe an earlier state.
        return isKnown(roundId, request.getStale())
                .thenCompose(known ->
                        known ? CompletableFuture.completedFuture(true) : waitForAnnouncement(roundId, callEnded))
                .thenCompose(known -> known && wait.isPositive()
                        ? waiters.waitForSignal(
                                List.of(OUTCOME_KEY_PREFIX + roundId), wait, callEnded, () -> isDecided(roundId))
                        : CompletableFuture.completedFuture(false))
                .thenCompose(_ -> joinBatch(new PageKey(roundId, request.getAfter(), limit), caller));
    }

    /** Converts the result of a command. */
    CompletableFuture<Round> toRound(RoundView view) {
        return receipts.read(view.getOutcomeLocation())
                .thenApplyAsync(receipt -> createFullView(view, receipt), selectExecutor(view));
    }

    private CompletableFuture<Boolean> isKnown(String roundId, boolean stale) {
        return replica.read(stale, queries -> queries.getRoundSummary(roundId) != null);
    }

    private CompletableFuture<Boolean> isDecided(String roundId) {
        return replica.read(true, queries -> {
            RoundView round = queries.getRoundSummary(roundId);
            return round != null && round.getOutcomeLocation() != null;
        });
    }

    private CompletableFuture<Boolean> waitForAnnouncement(String roundId, CompletionStage<?> callEnded) {
        if (Identifiers.getOrganizationId(roundId).equals(replica.getOrganizationId())) {
            return CompletableFuture.completedFuture(false);
        }
        replica.requestAnnouncements(Identifiers.getOrganizationId(roundId));
        return waiters.waitForSignal(
                List.of(roundId), ApiLimits.ANNOUNCEMENT_TIMEOUT, callEnded, () -> isKnown(roundId, true));
    }

    /** A batch closes in a later task of the API executor, so it has every waiter that one block has woken. */
    private synchronized CompletableFuture<Round> joinBatch(PageKey key, Caller caller) {
        Batch batch = openBatches.get(key);
        if (batch == null) {
            batch = new Batch();
            openBatches.put(key, batch);
            apiExecutor.execute(() -> readBatch(key));
        }
        return batch.addReader(caller);
    }

    private synchronized Batch closeBatch(PageKey key) {
        return Objects.requireNonNull(openBatches.remove(key));
    }

    private void readBatch(PageKey key) {
        Batch batch = closeBatch(key);
        Futures.onCompletion(
                replica.read(true, queries -> captureSnapshot(queries, key, batch))
                        .thenCompose(snapshot -> sendViews(key.roundId(), snapshot, batch.fullView)),
                _ -> {},
                batch::fail);
    }

    private static Snapshot captureSnapshot(StateQueries queries, PageKey key, Batch batch) {
        List<AgentRounds.Agent> agents = new ArrayList<>(batch.viewsBySubject.size());
        batch.viewsBySubject.forEach((subject, view) ->
                agents.add(new AgentRounds.Agent(queries.getResourceIdsOfAgent(subject), view::complete)));
        return new Snapshot(queries.getRound(key.roundId(), key.after(), key.limit()), agents);
    }

    /** The pledges are decoded last, so that no uncharged page waits in the queue of another executor. */
    private CompletableFuture<Void> sendViews(
            String roundId, Snapshot snapshot, @Nullable CompletableFuture<Round> fullView) {
        RoundView view = snapshot.view();
        if (view == null) {
            throw new ApiException(UnknownRounds.createError(replica.getOrganizationId(), roundId));
        }
        return receipts.read(view.getOutcomeLocation())
                .thenAcceptAsync(
                        receipt -> {
                            if (!snapshot.agents().isEmpty()) {
                                new AgentRounds(view, MAX_PAGE_TERMS_BYTES, receipt.orElse(null))
                                        .sendViews(snapshot.agents());
                            }
                            if (fullView != null) {
                                fullView.complete(createFullView(view, receipt));
                            }
                        },
                        selectExecutor(view));
    }

    private Executor selectExecutor(RoundView view) {
        return view.getVisitedPledgeCount() <= MAX_SMALL_VIEW_PLEDGE_COUNT ? smallViewExecutor : bulkExecutor;
    }

    private static Round createFullView(RoundView view, Optional<Receipt> receipt) {
        Round round = view.toProto(_ -> true, MAX_PAGE_TERMS_BYTES);
        return receipt.map(found -> round.toBuilder().setReceipt(found).build()).orElse(round);
    }
}
