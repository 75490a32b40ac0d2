package dev.troth.node.api;

import dev.troth.core.view.RoundChanges;
import dev.troth.core.view.RoundView;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.Caller;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Receipt;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    private record PageKey(String roundId, String after, int limit, boolean listsPending) {}

    private record Reader(Caller caller, CompletableFuture<Round> view) {}

    /** The reads of one page that have not taken their snapshot yet. */
    private static final class Batch {
        final Set<Reader> readers = new LinkedHashSet<>();
        /** Null until the fold has reported the page's size. */
        ViewQueue.@Nullable Reservation reservation;
    }

    /** {@code fullViews} are those of the callers that may see every pledge. */
    private record Snapshot(
            @Nullable RoundView view, List<AgentRounds.Agent> agents, List<CompletableFuture<Round>> fullViews) {}

    private final ReplicaService replica;
    private final Executor apiExecutor;
    private final Executor smallViewExecutor;
    private final Executor bulkExecutor;
    private final ReceiptReader receipts;
    private final WaitRegistry waiters;

    private final ViewQueue smallViews = new ViewQueue(ViewQueue.CAPACITY);
    private final ViewQueue largeViews = new ViewQueue(ViewQueue.CAPACITY);
    /** These snapshots can wait for a history store, so they take no capacity from the others. */
    private final ViewQueue offloadedViews = new ViewQueue(ViewQueue.CAPACITY / 10);
    /** Guarded by this, like the batches in it. */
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

    /** Call it for each block, on the API executor. */
    void signalWaiters(RoundChanges changes) {
        if (waiters.isEmpty()) {
            return;
        }
        changes.roundIds().forEach(waiters::signal);
        for (RoundUpdate update : changes.updates()) {
            if (update.getStatus() != RoundStatus.ROUND_STATUS_OPEN) {
                waiters.signal(OUTCOME_KEY_PREFIX + update.getId());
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
                .thenCompose(_ -> joinBatch(
                        new PageKey(roundId, request.getAfter(), limit, request.getPending()), caller, callEnded));
    }

    /** Converts the result of a command. */
    CompletableFuture<Round> toRound(RoundView view) {
        return receipts.readOutcome(view)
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

    /** The result is cancelled when the call ends, which releases the call's charge. */
    private CompletableFuture<Round> joinBatch(PageKey key, Caller caller, CompletionStage<?> callEnded) {
        Batch batch;
        boolean isNew;
        var reader = new Reader(caller, new CompletableFuture<>());
        synchronized (this) {
            isNew = !openBatches.containsKey(key);
            batch = openBatches.computeIfAbsent(key, _ -> new Batch());
            batch.readers.add(reader);
        }
        if (isNew) {
            // A later task of the API executor, so that the batch has every waiter that one block has woken.
            apiExecutor.execute(() -> readBatch(key, batch));
        }
        Futures.runFinally(callEnded, () -> {
            if (reader.view().cancel(false)) {
                leaveBatch(key, batch, reader);
            }
        });
        return reader.view();
    }

    private synchronized void leaveBatch(PageKey key, Batch batch, Reader reader) {
        if (batch.equals(openBatches.get(key))) {
            batch.readers.remove(reader);
            if (batch.readers.isEmpty()) {
                endBatch(key, batch);
            }
        }
    }

    private synchronized void endBatch(PageKey key, Batch batch) {
        openBatches.remove(key, batch);
        if (batch.reservation != null) {
            batch.reservation.release();
        }
    }

    /** A batch that finds its queue full stays open, and is read again once the queue has capacity for it. */
    private void readBatch(PageKey key, Batch batch) {
        Futures.onCompletion(
                replica.read(
                                true,
                                queries -> tryCloseBatch(queries, key, batch)
                                        ? Optional.of(captureSnapshot(queries, key, batch))
                                        : Optional.<Snapshot>empty())
                        .thenCompose(snapshot -> snapshot.isEmpty()
                                ? CompletableFuture.allOf()
                                : sendViews(key.roundId(), snapshot.get()).thenRun(() -> endBatch(key, batch))),
                _ -> {},
                error -> {
                    endBatch(key, batch);
                    ApiException failure = new ApiException(error);
                    batch.readers.forEach(reader -> reader.view().completeExceptionally(failure));
                });
    }

    /** Runs on the fold thread. Returns false if the batch must wait, or if its callers have gone. */
    private boolean tryCloseBatch(StateQueries queries, PageKey key, Batch batch) {
        synchronized (this) {
            if (batch.reservation != null || !batch.equals(openBatches.get(key))) {
                return openBatches.remove(key, batch);
            }
        }
        int pledgeCount =
                key.listsPending() ? key.limit() : queries.countVisitedPledges(key.roundId(), key.after(), key.limit());
        ViewQueue.Reservation reservation = selectQueue(queries.getRoundSummary(key.roundId()), pledgeCount)
                .createReservation(pledgeCount, () -> apiExecutor.execute(() -> readBatch(key, batch)));
        synchronized (this) {
            batch.reservation = reservation;
            return batch.equals(openBatches.get(key)) && reservation.tryAcquire() && openBatches.remove(key, batch);
        }
    }

    private ViewQueue selectQueue(@Nullable RoundView summary, int pledgeCount) {
        MessageLocation outcome = summary == null ? null : summary.getOutcomeLocation();
        if (outcome != null && receipts.isOffloaded(outcome)) {
            return offloadedViews;
        }
        return pledgeCount <= MAX_SMALL_VIEW_PLEDGE_COUNT ? smallViews : largeViews;
    }

    private static Snapshot captureSnapshot(StateQueries queries, PageKey key, Batch batch) {
        Map<String, List<CompletableFuture<Round>>> viewsBySubject = new LinkedHashMap<>();
        List<CompletableFuture<Round>> fullViews = new ArrayList<>();
        for (Reader reader : batch.readers) {
            if (reader.caller().getRole() == Role.ROLE_AGENT) {
                viewsBySubject
                        .computeIfAbsent(reader.caller().getSubject(), _ -> new ArrayList<>(1))
                        .add(reader.view());
            } else {
                fullViews.add(reader.view());
            }
        }
        List<AgentRounds.Agent> agents = new ArrayList<>(viewsBySubject.size());
        viewsBySubject.forEach((subject, views) -> agents.add(
                new AgentRounds.Agent(queries.getResourceIdsOfAgent(subject), round -> completeViews(views, round))));
        RoundView view = key.listsPending()
                ? queries.getPendingPledges(key.roundId(), key.after(), key.limit())
                : queries.getRound(key.roundId(), key.after(), key.limit());
        return new Snapshot(view, agents, fullViews);
    }

    private static void completeViews(List<CompletableFuture<Round>> views, Round round) {
        views.forEach(view -> view.complete(round));
    }

    /** The pledges are decoded last, so that no uncharged page waits in the queue of another executor. */
    private CompletableFuture<Void> sendViews(String roundId, Snapshot snapshot) {
        RoundView view = snapshot.view();
        if (view == null) {
            throw new ApiException(UnknownRounds.createError(replica, roundId));
        }
        return receipts.readOutcome(view)
                .thenAcceptAsync(
                        receipt -> {
                            if (!snapshot.agents().isEmpty()) {
                                new AgentRounds(view, MAX_PAGE_TERMS_BYTES, receipt.orElse(null))
                                        .sendViews(snapshot.agents());
                            }
                            if (!snapshot.fullViews().isEmpty()) {
                                completeViews(snapshot.fullViews(), createFullView(view, receipt));
                            }
                        },
                        selectExecutor(view));
    }

    private Executor selectExecutor(RoundView view) {
        return view.getVisitedPledgeCount() <= MAX_SMALL_VIEW_PLEDGE_COUNT ? smallViewExecutor : bulkExecutor;
    }

    private Round createFullView(RoundView view, Optional<Receipt> receipt) {
        Round round = view.toProto(_ -> true, MAX_PAGE_TERMS_BYTES);
        List<String> unreachableIds = view.listOpenAudience().stream()
                .filter(id -> !replica.isReachable(id))
                .toList();
        if (!unreachableIds.isEmpty()) {
            return round.toBuilder()
                    .addAllUnreachableOrganizations(unreachableIds)
                    .build();
        }
        return receipt.map(found -> round.toBuilder().setReceipt(found).build()).orElse(round);
    }
}
