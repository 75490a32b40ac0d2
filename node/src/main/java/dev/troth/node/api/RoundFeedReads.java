package dev.troth.node.api;

import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** Serves the round feed: the listing with which a new reader starts, cursors, and long polling. */
final class RoundFeedReads {
    /** A page may exceed its size by this many rounds. */
    private static final int MAX_LISTED_ROUNDS_PER_READ = 100;

    private record Poll(
            RoundFilter filter,
            int limit,
            long deadlineNanos,
            CompletionStage<?> callEnded,
            CompletableFuture<ListRoundUpdatesResponse> result) {}

    private final Environment environment;
    private final ReplicaService replica;
    private final RoundFeed feed;
    private final ArchivedRoundUpdates archive;
    private final Executor executor;
    private final WaitRegistry waiters;

    /** {@code executor} builds the pages, and may block on the disk. */
    RoundFeedReads(
            Environment environment,
            ReplicaService replica,
            RoundFeed feed,
            ArchivedRoundUpdates archive,
            Executor executor,
            WaitRegistry waiters) {
        this.environment = environment;
        this.replica = replica;
        this.feed = feed;
        this.archive = archive;
        this.executor = executor;
        this.waiters = waiters;
    }

    /** Takes a block's updates, on the API executor. */
    void signalWaiters(List<RoundUpdate> updates) {
        if (!waiters.isEmpty()) {
            updates.stream()
                    .map(RoundFilter.Topic::of)
                    .distinct()
                    .flatMap(topic -> topic.listIncludingTopics().stream())
                    .forEach(topic -> waiters.signal(topic.getWaitKey()));
        }
    }

    CompletableFuture<ListRoundUpdatesResponse> listUpdates(
            ListRoundUpdatesRequest request, CompletionStage<?> callEnded) {
        var poll = new Poll(
                RoundFilter.parse(request),
                Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE),
                environment.getMonotonicNanos()
                        + Parameters.getWait(request.getWaitMillis()).toNanos(),
                callEnded,
                new CompletableFuture<>());
        continueWith(poll, replica.read(request.getStale(), _ -> true), () -> readOrWait(poll, parseCursor(request)));
        return poll.result();
    }

    private RoundCursor parseCursor(ListRoundUpdatesRequest request) {
        long end = feed.getEnd();
        RoundCursor cursor = RoundCursor.parse(replica.getOrganizationId(), request.getAfter(), end);
        // A stale read may reach a replica that is behind the one that issued the cursor.
        if (cursor == null || (cursor.position() > end && !request.getStale())) {
            throw InputErrors.createMismatch(
                    "after",
                    "now, 0, or a next_cursor of the round feed of " + replica.getOrganizationId(),
                    request.getAfter());
        }
        return request.getKind() == RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME
                ? new RoundCursor(cursor.position(), null)
                : cursor;
    }

    private void readOrWait(Poll poll, RoundCursor cursor) {
        fillPage(poll, new RoundUpdatePage(poll.filter(), poll.limit(), cursor));
    }

    private void fillPage(Poll poll, RoundUpdatePage page) {
        long end = feed.getEnd();
        String listingCursor = page.getCursor().listingCursor();
        // The listing of a state that is older than the cursor could lack a round that opened before it.
        if (listingCursor != null && !page.isFull() && page.getCursor().position() <= end) {
            int count = Math.min(page.getMissingCount(), MAX_LISTED_ROUNDS_PER_READ);
            continueWith(
                    poll,
                    replica.read(true, queries -> queries.listRounds(false, listingCursor, count))
                            .thenAcceptAsync(page::addOpenRounds, executor),
                    () -> fillPage(poll, page));
            return;
        }
        while (!page.isFull() && page.getCursor().position() < end) {
            long position = page.getCursor().position();
            switch (feed.read(position)) {
                case RoundFeed.Range range -> page.addRange(range);
                case RoundFeed.Gap(long gapEnd) -> {
                    continueWith(
                            poll,
                            archive.readRange(position, gapEnd).thenAcceptAsync(page::addArchivedRange, executor),
                            () -> fillPage(poll, page));
                    return;
                }
            }
        }
        respondOrWait(poll, page);
    }

    private void respondOrWait(Poll poll, RoundUpdatePage page) {
        long remainingNanos = poll.deadlineNanos() - environment.getMonotonicNanos();
        if (!page.isEmpty() || page.isFull() || remainingNanos <= 0) {
            poll.result().complete(page.toResponse(replica.getOrganizationId()));
            return;
        }
        RoundCursor cursor = page.getCursor();
        continueWith(
                poll,
                waiters.waitForSignal(
                        List.of(poll.filter().topic().getWaitKey()),
                        Duration.ofNanos(remainingNanos),
                        poll.callEnded(),
                        () -> CompletableFuture.completedFuture(feed.hasUpdateFrom(cursor.position()))),
                () -> readOrWait(poll, cursor));
    }

    /** Unlike composed futures, this retains nothing for each update that wakes a poll and misses its window. */
    private void continueWith(Poll poll, CompletableFuture<?> step, Runnable continuation) {
        Futures.onCompletion(
                step.thenRunAsync(continuation, executor),
                _ -> {},
                error -> poll.result().completeExceptionally(new ApiException(error)));
    }
}
