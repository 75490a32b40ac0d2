package dev.troth.node.api;

import static java.util.Objects.requireNonNull;

import dev.troth.core.view.RoundUpdates;
import dev.troth.node.api.feed.RecoveryFence;
import dev.troth.node.api.feed.RoundCursor;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import dev.troth.proto.WatchOutcomesRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Serves WatchOutcomes from the round feed. A subscriber at the feed's end is live: it gets each block's outcomes at
 * once. Any other gets one page of the feed at a time, at its own pace. The state belongs to the API executor.
 */
final class OutcomeSubscriptions {
    /** A subscriber with more unsent bytes stops being live. */
    private static final int MAX_UNSENT_BYTES = 2 << 20;

    private static final int PAGE_SIZE = 1_000;

    private static final class Subscriber {
        final String tokenName;
        final boolean omitsBystanders;
        final ResponseStream<OutcomeBatch> stream;
        final AtomicLong unsentBytes = new AtomicLong();

        CompletionStage<?> lastWrite = CompletableFuture.allOf();
        /** In the round feed, of the next update to send. */
        long position;

        boolean isConfirmed;
        boolean isClosed;

        Subscriber(String tokenName, boolean omitsBystanders, ResponseStream<OutcomeBatch> stream) {
            this.tokenName = tokenName;
            this.omitsBystanders = omitsBystanders;
            this.stream = stream;
        }

        void send(OutcomeBatch batch) {
            int byteCount = batch.getSerializedSize();
            unsentBytes.addAndGet(byteCount);
            lastWrite = stream.write(batch);
            Futures.runFinally(lastWrite, () -> unsentBytes.addAndGet(-byteCount));
        }
    }

    private final String organizationId;
    private final RoundFeedReads feed;
    private final RecoveryFence recoveryFence;
    private final SerialExecutor executor;
    private final Set<Subscriber> liveSubscribers = new LinkedHashSet<>();

    /** The first position after the last block that {@link #publish} has taken. */
    private long publishedEnd;

    OutcomeSubscriptions(
            String organizationId, RoundFeedReads feed, RecoveryFence recoveryFence, SerialExecutor executor) {
        this.organizationId = organizationId;
        this.feed = feed;
        this.recoveryFence = recoveryFence;
        this.executor = executor;
    }

    /** Any thread may call it. An invalid cursor ends {@code stream}. */
    void subscribe(String tokenName, WatchOutcomesRequest request, ResponseStream<OutcomeBatch> stream) {
        var subscriber = new Subscriber(tokenName, request.getOmitBystanders(), stream);
        Futures.runFinally(
                stream.getClosed(),
                () -> executor.execute(() -> {
                    subscriber.isClosed = true;
                    liveSubscribers.remove(subscriber);
                }));
        // After a stale read, a replica that is behind would report old outcomes as new ones.
        readPage(subscriber, request.getAfter().isEmpty() ? "now" : request.getAfter(), /* stale= */ false);
    }

    /** Takes every certified block's updates, in order. */
    void publish(long height, long certifiedAtMillis, List<RoundUpdate> updates) {
        long start = RoundCursor.getPosition(height, 0);
        publishedEnd = RoundCursor.getPosition(height + 1, 0);
        Map<Boolean, OutcomeBatch> batchesByFilter = new HashMap<>();
        for (var subscribers = liveSubscribers.iterator(); subscribers.hasNext(); ) {
            Subscriber subscriber = subscribers.next();
            // A state transfer skips blocks, and a page can include blocks that have not been published.
            if (subscriber.position < start || subscriber.unsentBytes.get() > MAX_UNSENT_BYTES) {
                subscribers.remove();
                scheduleNextPage(subscriber);
            } else if (subscriber.position == start) {
                subscriber.position = publishedEnd;
                OutcomeBatch batch = batchesByFilter.computeIfAbsent(
                        subscriber.omitsBystanders,
                        omitsBystanders -> selectOutcomes(updates, omitsBystanders)
                                .setNextCursor(formatCursor(publishedEnd))
                                .setCertifiedAtMillis(certifiedAtMillis)
                                .build());
                if (batch.getOutcomesCount() > 0) {
                    subscriber.send(batch);
                }
            }
        }
    }

    private void readPage(Subscriber subscriber, String after, boolean stale) {
        CompletableFuture<Runnable> continuation = Futures.call(() -> {
            RecoveryFence.Read read = recoveryFence.beginRead(after, stale);
            var request = ListRoundUpdatesRequest.newBuilder()
                    .setAfter(read.getFeedCursor())
                    .setKind(RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME)
                    .setLimit(PAGE_SIZE)
                    .setStale(stale)
                    .build();
            // A read without a wait has nothing to cancel, and a callback on the stream would outlive it.
            return feed.listUpdates(subscriber.tokenName, request, new CompletableFuture<>())
                    .thenApply(page -> {
                        OutcomeBatch batch = selectOutcomes(page.getUpdatesList(), subscriber.omitsBystanders)
                                .setNextCursor(read.formatNextCursor(page.getNextCursor()))
                                .build();
                        long end = parsePosition(page);
                        boolean hasMore = page.getHasMore();
                        return () -> sendPage(subscriber, batch, end, hasMore);
                    });
        });
        Futures.onCompletion(continuation, executor::execute, subscriber.stream::end);
    }

    private void sendPage(Subscriber subscriber, OutcomeBatch batch, long end, boolean hasMore) {
        if (subscriber.isClosed) {
            return;
        }
        if (!subscriber.isConfirmed) {
            subscriber.isConfirmed = true;
            subscriber.send(batch.getOutcomesCount() == 0 ? batch : OutcomeBatch.getDefaultInstance());
        }
        if (batch.getOutcomesCount() > 0) {
            subscriber.send(batch);
        }
        subscriber.position = end;
        if (hasMore || end < publishedEnd) {
            scheduleNextPage(subscriber);
        } else {
            liveSubscribers.add(subscriber);
        }
    }

    /** A write fails only if the stream has ended. */
    private void scheduleNextPage(Subscriber subscriber) {
        String after = formatCursor(subscriber.position);
        Futures.onCompletion(subscriber.lastWrite, _ -> readPage(subscriber, after, /* stale= */ true), _ -> {});
    }

    private long parsePosition(ListRoundUpdatesResponse page) {
        return requireNonNull(RoundCursor.parse(organizationId, page.getNextCursor(), 0))
                .position();
    }

    private String formatCursor(long position) {
        return recoveryFence
                .beginRead("now", /* stale= */ false)
                .formatNextCursor(new RoundCursor(position, null).format(organizationId));
    }

    private static OutcomeBatch.Builder selectOutcomes(List<RoundUpdate> updates, boolean omitsBystanders) {
        OutcomeBatch.Builder batch = OutcomeBatch.newBuilder();
        for (RoundUpdate update : updates) {
            if (update.getStatus() != RoundStatus.ROUND_STATUS_OPEN && !(omitsBystanders && update.getBystander())) {
                batch.addOutcomes(RoundUpdates.toOutcome(update));
            }
        }
        return batch;
    }
}
