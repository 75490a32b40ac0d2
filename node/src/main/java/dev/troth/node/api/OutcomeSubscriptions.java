package dev.troth.node.api;

import dev.troth.core.view.RoundChanges;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Sends each block's applied outcomes to the WatchOutcomes streams. Use it on the API executor. */
final class OutcomeSubscriptions {
    /** A subscriber that falls this far behind is disconnected. */
    static final int MAX_UNSENT_BYTES = 2 << 20;

    /** How many recent outcomes are kept for streams that move here from another replica. */
    static final int MAX_RETAINED_OUTCOMES = 16_384;

    private record Subscription(
            ResponseStream<OutcomeBatch> stream, boolean participatingOnly, AtomicLong unsentBytes) {}

    private record BlockOutcomes(long height, List<RoundChanges.AppliedOutcome> outcomes) {}

    private final SerialExecutor executor;
    private final String ownRoundPrefix;
    private final Set<Subscription> subscriptions = new LinkedHashSet<>();

    /** Every outcome of the blocks above {@link #retainedAfterHeight}. */
    private final Deque<BlockOutcomes> retainedBlocks = new ArrayDeque<>();

    private int retainedOutcomeCount;
    private long retainedAfterHeight;
    private long publishedHeight;

    OutcomeSubscriptions(SerialExecutor executor, String organizationId, long certifiedHeight) {
        this.executor = executor;
        ownRoundPrefix = Identifiers.join(organizationId, "");
        retainedAfterHeight = certifiedHeight;
        publishedHeight = certifiedHeight;
    }

    /** Requires that a linearizable read has just succeeded. */
    void subscribe(WatchOutcomesRequest request, ResponseStream<OutcomeBatch> stream) {
        var subscription = new Subscription(stream, request.getParticipatingOnly(), new AtomicLong());
        subscriptions.add(subscription);
        Futures.runFinally(stream.getClosed(), () -> executor.execute(() -> subscriptions.remove(subscription)));
        long afterHeight = request.getAfterHeight();
        boolean resumed = afterHeight > 0 && afterHeight >= retainedAfterHeight;
        stream.write(OutcomeBatch.newBuilder()
                .setHeight(resumed ? afterHeight : publishedHeight)
                .setResumed(resumed)
                .build());
        if (resumed) {
            retainedBlocks.stream()
                    .filter(block -> block.height() > afterHeight)
                    .forEachOrdered(
                            block -> sendBatch(subscription, createBatch(block, subscription.participatingOnly())));
        }
    }

    /** Sends the outcomes of the block at {@code height}. */
    void publish(long height, List<RoundChanges.AppliedOutcome> outcomes) {
        if (height != publishedHeight + 1) {
            retainedBlocks.clear();
            retainedOutcomeCount = 0;
            retainedAfterHeight = height - 1;
        }
        publishedHeight = height;
        if (outcomes.isEmpty()) {
            return;
        }
        var block = new BlockOutcomes(height, outcomes);
        Map<Boolean, OutcomeBatch> batchesByFilter = new HashMap<>();
        for (Subscription subscription : subscriptions) {
            sendBatch(
                    subscription,
                    batchesByFilter.computeIfAbsent(
                            subscription.participatingOnly(), filter -> createBatch(block, filter)));
        }
        retainBlock(block);
    }

    private void retainBlock(BlockOutcomes block) {
        retainedBlocks.addLast(block);
        retainedOutcomeCount += block.outcomes().size();
        while (retainedOutcomeCount > MAX_RETAINED_OUTCOMES) {
            BlockOutcomes oldest = retainedBlocks.removeFirst();
            retainedOutcomeCount -= oldest.outcomes().size();
            retainedAfterHeight = oldest.height();
        }
    }

    private OutcomeBatch createBatch(BlockOutcomes block, boolean participatingOnly) {
        OutcomeBatch.Builder batch = OutcomeBatch.newBuilder().setHeight(block.height());
        for (RoundChanges.AppliedOutcome outcome : block.outcomes()) {
            if (!participatingOnly || outcome.pledged() || outcome.roundId().startsWith(ownRoundPrefix)) {
                batch.addOutcomes(
                        RoundOutcome.newBuilder().setRoundId(outcome.roundId()).setSummary(outcome.summary()));
            }
        }
        return batch.build();
    }

    private static void sendBatch(Subscription subscription, OutcomeBatch batch) {
        if (batch.getOutcomesCount() == 0) {
            return;
        }
        ResponseStream<OutcomeBatch> stream = subscription.stream();
        AtomicLong unsentBytes = subscription.unsentBytes();
        int bytes = batch.getSerializedSize();
        if (unsentBytes.getAndAdd(bytes) > MAX_UNSENT_BYTES) {
            stream.end(ApiErrors.create(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "the subscriber is more than " + MAX_UNSENT_BYTES + " bytes behind"));
        } else {
            Futures.runFinally(stream.write(batch), () -> unsentBytes.addAndGet(-bytes));
        }
    }
}
