package dev.troth.node.api;

import dev.troth.core.view.RoundPriority;
import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Serves the round feed: the listing with which a new reader starts, cursors, and long polling. */
final class RoundFeedReads {
    /** Belongs to the API executor. */
    private static final class WaitState {
        WaitRegistry.@Nullable Waiter waiter;
        /** The page's executor reads it too. */
        volatile boolean isCancelled;
    }

    /** What a poll has waited for. Each value includes the earlier ones. */
    private enum Admission {
        NONE,
        PACER,
        THROTTLE
    }

    private record Poll(
            String tokenName,
            RoundFilter filter,
            int limit,
            long deadlineNanos,
            WaitState waiting,
            CompletableFuture<ListRoundUpdatesResponse> result) {}

    private final Environment environment;
    private final ReplicaService replica;
    private final RoundFeed feed;
    private final ArchivedRoundUpdates archive;
    private final OpenRoundIndex openRounds;
    private final PageThrottle throttle;
    private final Executor executor;
    private final SerialExecutor apiExecutor;

    // These belong to the API executor.
    private final WaitRegistry waiters;
    private final PollPacer pacer;
    /** Every update before this position has signalled the polls of its topics. */
    private long signalledPosition;

    /** {@code executor} builds the pages, and may block on the disk. */
    RoundFeedReads(
            Environment environment,
            ReplicaService replica,
            RoundFeed feed,
            ArchivedRoundUpdates archive,
            ApiMemory memory,
            SerialExecutor executor,
            SerialExecutor apiExecutor) {
        this.environment = environment;
        this.replica = replica;
        this.feed = feed;
        this.archive = archive;
        this.executor = executor;
        openRounds = new OpenRoundIndex(replica, feed, executor);
        throttle = new PageThrottle(executor, memory::hasSpareResponseCapacity);
        this.apiExecutor = apiExecutor;
        waiters = new WaitRegistry(environment, apiExecutor);
        pacer = new PollPacer(environment::getMonotonicNanos, apiExecutor, waiters);
    }

    /** Takes a block's updates, on the API executor. */
    void signalWaiters(long height, List<RoundUpdate> updates) {
        signalledPosition = RoundCursor.getPosition(height, 0);
        if (!waiters.isEmpty()) {
            updates.stream()
                    .map(RoundFilter.Topic::of)
                    .distinct()
                    .flatMap(topic -> topic.listIncludingTopics().stream())
                    .forEach(topic -> waiters.signal(topic.getWaitKey()));
        }
    }

    CompletableFuture<ListRoundUpdatesResponse> listUpdates(
            String tokenName, ListRoundUpdatesRequest request, CompletionStage<?> callEnded) {
        var poll = new Poll(
                tokenName,
                RoundFilter.parse(request),
                Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE),
                environment.getMonotonicNanos()
                        + Parameters.getWait(request.getWaitMillis()).toNanos(),
                new WaitState(),
                new CompletableFuture<>());
        Futures.runFinally(callEnded, () -> {
            if (!poll.result().isDone()) {
                apiExecutor.execute(() -> cancelPoll(poll));
            }
        });
        continueWith(
                poll,
                replica.readCertified(request.getStale(), () -> true),
                () -> readOrWait(poll, parseCursor(request), Admission.NONE));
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

    private void readOrWait(Poll poll, RoundCursor cursor, Admission admission) {
        fillPage(poll, new RoundUpdatePage(poll.filter(), poll.limit(), cursor), admission);
    }

    private void fillPage(Poll poll, RoundUpdatePage page, Admission admission) {
        long end = feed.getEnd();
        String listingCursor = page.getCursor().listingCursor();
        // The listing of a state that is older than the cursor could lack a round that opened before it.
        if (listingCursor != null && !page.isFull() && page.getCursor().position() <= end) {
            CompletableFuture<Void> load = openRounds.catchUp();
            if (load != null) {
                continueWith(poll, load, () -> fillPage(poll, page, admission));
                return;
            }
            page.addOpenRounds(
                    openRounds.listOpenings(poll.filter().topic(), RoundPriority.parseCursor(listingCursor)));
        }
        while (!page.isFull() && page.getCursor().position() < end) {
            long position = page.getCursor().position();
            switch (feed.read(position)) {
                case RoundFeed.Range range -> page.addRange(range);
                case RoundFeed.Gap(long gapEnd) -> {
                    continueWith(
                            poll,
                            archive.readRange(position, gapEnd).thenAcceptAsync(page::addArchivedRange, executor),
                            () -> fillPage(poll, page, admission));
                    return;
                }
            }
        }
        respondOrWait(poll, page, admission);
    }

    private void respondOrWait(Poll poll, RoundUpdatePage page, Admission admission) {
        if (page.isFull()
                || (admission != Admission.NONE && !page.isEmpty())
                || poll.deadlineNanos() - environment.getMonotonicNanos() <= 0) {
            sendPage(poll, page, admission);
        } else if (page.isEmpty()) {
            RoundCursor cursor = page.getCursor();
            apiExecutor.execute(() -> waitForUpdate(poll, cursor));
        } else {
            apiExecutor.execute(() -> {
                if (pacer.tryAcquirePermit()) {
                    executor.execute(() -> sendPage(poll, page, admission));
                } else {
                    waitForPermit(poll, page.getStart());
                }
            });
        }
    }

    private void sendPage(Poll poll, RoundUpdatePage page, Admission admission) {
        if (admission == Admission.THROTTLE || !page.isLarge() || throttle.admitsPage()) {
            poll.result().complete(page.toResponse(replica.getOrganizationId()));
            return;
        }
        // The page is built again at its turn, because nothing is charged for it meanwhile.
        RoundCursor start = page.getStart();
        throttle.enqueuePage(poll.tokenName(), () -> {
            try {
                if (poll.waiting().isCancelled) {
                    throw new ApiException(Futures.CANCELLED);
                }
                readOrWait(poll, start, Admission.THROTTLE);
            } catch (RuntimeException e) {
                poll.result().completeExceptionally(new ApiException(Futures.toApiError(e)));
            }
        });
    }

    private void waitForUpdate(Poll poll, RoundCursor cursor) {
        if (feed.hasUpdateFrom(cursor.position())) {
            resumePoll(poll, cursor, Admission.NONE);
            return;
        }
        registerPoll(poll, poll.filter().topic().getWaitKey(), () -> {
            // No update of the topic precedes the block that ends the wait, so the poll need not scan the others.
            RoundCursor next = cursor.listingCursor() == null && cursor.position() < signalledPosition
                    ? new RoundCursor(signalledPosition, null)
                    : cursor;
            if (pacer.tryAcquirePermit()) {
                resumePoll(poll, next, Admission.PACER);
            } else {
                waitForPermit(poll, next);
            }
        });
    }

    private void waitForPermit(Poll poll, RoundCursor cursor) {
        String key = pacer.enqueuePoll(poll.filter().topic().getWaitKey(), poll.tokenName());
        registerPoll(poll, key, () -> resumePoll(poll, cursor, Admission.PACER));
    }

    /** Runs {@code continuation} at the signal of {@code key} or at the poll's deadline, unless the call ends first. */
    private void registerPoll(Poll poll, String key, Runnable continuation) {
        Runnable onEnd = () -> {
            poll.waiting().waiter = null;
            continuation.run();
        };
        poll.waiting().waiter = waiters.register(List.of(key), poll.deadlineNanos(), onEnd, onEnd);
        if (poll.waiting().isCancelled) {
            cancelPoll(poll);
        }
    }

    /** A poll that is reading keeps its charge until it would wait. */
    private static void cancelPoll(Poll poll) {
        WaitState state = poll.waiting();
        state.isCancelled = true;
        if (state.waiter != null) {
            state.waiter.cancel();
            poll.result().completeExceptionally(new ApiException(Futures.CANCELLED));
        }
    }

    private void resumePoll(Poll poll, RoundCursor cursor, Admission admission) {
        continueWith(poll, CompletableFuture.allOf(), () -> readOrWait(poll, cursor, admission));
    }

    /** Unlike composed futures, this retains nothing for each update that wakes a poll and misses its window. */
    private void continueWith(Poll poll, CompletableFuture<?> step, Runnable continuation) {
        Futures.onCompletion(
                step.thenRunAsync(continuation, executor),
                _ -> {},
                error -> poll.result().completeExceptionally(new ApiException(error)));
    }
}
