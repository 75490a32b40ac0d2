package dev.troth.node.api;

import dev.troth.core.view.RoundPriority;
import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Serves the round feed: the listing with which a new reader starts, cursors, and long polling. */
final class RoundFeedReads {
    /** Followed by a subject, it is signalled by a put of one of its resources. No topic's key starts so. */
    private static final String SUBJECT_KEY_PREFIX = "subject:";

    /** A poll for more products waits for any update, because its keys would delay the API executor. */
    private static final int MAX_PRODUCT_KEY_COUNT = 16;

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

    /** {@code eligibleSubject} is set if the poll has the filter {@code eligible}. */
    private record Poll(
            String tokenName,
            RoundFilter filter,
            @Nullable String eligibleSubject,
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
    private final EligibilityCache eligibilities;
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
            EligibilityCache eligibilities,
            SerialExecutor executor,
            SerialExecutor apiExecutor) {
        this.environment = environment;
        this.replica = replica;
        this.feed = feed;
        this.archive = archive;
        this.eligibilities = eligibilities;
        this.executor = executor;
        openRounds = new OpenRoundIndex(replica, feed, executor);
        throttle = new PageThrottle(executor, memory::hasSpareResponseCapacity);
        this.apiExecutor = apiExecutor;
        waiters = new WaitRegistry(environment, apiExecutor);
        pacer = new PollPacer(environment::getMonotonicNanos, apiExecutor, waiters);
    }

    /** Takes a block's updates, on the API executor. */
    void signalWaiters(CertifiedBlock block) {
        signalledPosition = RoundCursor.getPosition(block.height(), 0);
        if (!waiters.isEmpty()) {
            EligibilityCache.groupPuts(block).keySet().forEach(subject -> waiters.signal(SUBJECT_KEY_PREFIX + subject));
            block.output().roundUpdates().stream()
                    .map(RoundFilter.Topic::of)
                    .distinct()
                    .flatMap(topic -> topic.listIncludingTopics().stream())
                    .forEach(topic -> waiters.signal(topic.getWaitKey()));
        }
    }

    CompletableFuture<ListRoundUpdatesResponse> listUpdates(
            String tokenName, ListRoundUpdatesRequest request, CompletionStage<?> callEnded) {
        return listUpdates(tokenName, null, request, callEnded);
    }

    /** As the other overload, which ignores {@code eligible}. */
    CompletableFuture<ListRoundUpdatesResponse> listUpdates(
            Caller caller, ListRoundUpdatesRequest request, CompletionStage<?> callEnded) {
        return listUpdates(
                caller.getTokenName(),
                request.getEligible() ? EligibilityCache.getSubject(caller) : null,
                request,
                callEnded);
    }

    private CompletableFuture<ListRoundUpdatesResponse> listUpdates(
            String tokenName,
            @Nullable String eligibleSubject,
            ListRoundUpdatesRequest request,
            CompletionStage<?> callEnded) {
        var poll = new Poll(
                tokenName,
                RoundFilter.parse(request),
                eligibleSubject,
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
        continueWith(poll, replica.readCertified(request.getStale(), () -> true), () -> {
            if (eligibleSubject != null) {
                eligibilities.discardIfTooWide(eligibleSubject);
            }
            readOrWait(poll, parseCursor(request), Admission.NONE);
        });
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
        String subject = poll.eligibleSubject();
        if (subject != null) {
            // It is read after the feed's end, so it has every resource that was put before an update of the page.
            Eligibility eligibility = eligibilities.findEligibility(subject);
            if (eligibility == null) {
                continueWith(poll, eligibilities.loadEligibility(subject), () -> fillPage(poll, page, admission));
                return;
            }
            page.setEligibility(eligibility);
        }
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
            apiExecutor.execute(() -> waitForUpdate(poll, cursor, page.getEligibility()));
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

    private void waitForUpdate(Poll poll, RoundCursor cursor, @Nullable Eligibility eligibility) {
        String subject = poll.eligibleSubject();
        if (feed.hasUpdateFrom(cursor.position())
                || (subject != null && !Objects.equals(eligibilities.findEligibility(subject), eligibility))) {
            resumePoll(poll, cursor, Admission.NONE);
            return;
        }
        registerPoll(poll, listWaitKeys(poll, eligibility), () -> {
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

    private static List<String> listWaitKeys(Poll poll, @Nullable Eligibility eligibility) {
        RoundFilter.Topic topic = poll.filter().topic();
        if (eligibility == null
                || !topic.product().isEmpty()
                || eligibility.zonesByProduct().keySet().size() > MAX_PRODUCT_KEY_COUNT) {
            return List.of(topic.getWaitKey());
        }
        List<String> keys = new ArrayList<>(List.of(SUBJECT_KEY_PREFIX + poll.eligibleSubject()));
        eligibility
                .zonesByProduct()
                .keySet()
                .forEach(
                        product -> keys.add(new RoundFilter.Topic(topic.homeId(), product, topic.kind()).getWaitKey()));
        return keys;
    }

    private void waitForPermit(Poll poll, RoundCursor cursor) {
        String key = pacer.enqueuePoll(poll.filter().topic().getWaitKey(), poll.tokenName());
        registerPoll(poll, List.of(key), () -> resumePoll(poll, cursor, Admission.PACER));
    }

    /** Runs {@code continuation} at the signal of one of {@code keys} or at the poll's deadline, unless the call ends first. */
    private void registerPoll(Poll poll, List<String> keys, Runnable continuation) {
        Runnable onEnd = () -> {
            poll.waiting().waiter = null;
            continuation.run();
        };
        poll.waiting().waiter = waiters.register(keys, poll.deadlineNanos(), onEnd, onEnd);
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
