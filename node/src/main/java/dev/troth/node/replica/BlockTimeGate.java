package dev.troth.node.replica;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.key.Certificates;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Sets the times of one term's blocks, and passes them to the log in order. A leader cannot notice that all of its clocks
 * stood still. So a block with an input that must not be backdated waits for samples that were requested after its inputs
 * had arrived. Any other block needs only a recent sample. Runs on the propose executor.
 */
final class BlockTimeGate {
    /**
     * The maximum age of the last sample, and of each slice, for a block without a sample of its own. Such a block keeps its time
     * although it commits only after an outage, so this bounds how long before the block that outage can have begun.
     */
    private static final Duration MAX_UNSAMPLED_AGE = Duration.ofMillis(50);

    private final ReplicatedLog log;
    private final GroupClock clock;
    private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>();

    private record PendingBlock(BlockDraft draft, long minTimeMillis, Future<Long> timeMillis) {}

    BlockTimeGate(ReplicatedLog log, GroupClock clock) {
        this.log = log;
        this.clock = clock;
    }

    /** {@code estimateMillis} is a result of {@link GroupClock#getConfirmedTimeMillis}. */
    void submitBlock(BlockDraft draft, long minTimeMillis, long estimateMillis) {
        Future<Long> timeMillis = needsSamples(draft, estimateMillis)
                ? clock.requestBlockTime()
                : CompletableFuture.completedFuture(estimateMillis);
        pendingBlocks.add(new PendingBlock(draft, minTimeMillis, timeMillis));
        releaseBlocks();
    }

    private boolean needsSamples(BlockDraft draft, long estimateMillis) {
        return !draft.batches().isEmpty()
                || !clock.isConfirmedWithin(MAX_UNSAMPLED_AGE)
                || draft.block().getSlicesList().stream()
                        .anyMatch(slice -> !isRecent(slice, estimateMillis) || hasOfferOrWithdrawal(slice));
    }

    private static boolean isRecent(Slice slice, long estimateMillis) {
        long ageMillis = estimateMillis
                - Certificates.getTrustedHeader(slice.getCertificate()).getTimeMillis();
        return ageMillis >= 0 && ageMillis < MAX_UNSAMPLED_AGE.toMillis();
    }

    /** Reads only the messages' tags. */
    private static boolean hasOfferOrWithdrawal(Slice slice) {
        try {
            for (MessageBatch batch : slice.getBatchesList()) {
                CodedInputStream input = batch.getMessageBytes().newCodedInput();
                for (int size : batch.getMessageSizesList()) {
                    int outerLimit = input.pushLimit(size);
                    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                        int fieldNumber = WireFormat.getTagFieldNumber(tag);
                        if (fieldNumber == StreamMessage.OFFER_FIELD_NUMBER
                                || fieldNumber == StreamMessage.WITHDRAW_FIELD_NUMBER) {
                            return true;
                        }
                        input.skipField(tag);
                    }
                    input.popLimit(outerLimit);
                }
            }
            return false;
        } catch (IOException malformed) {
            return true;
        }
    }

    /** Proposes the blocks whose times have been confirmed. */
    void releaseBlocks() {
        while (!pendingBlocks.isEmpty() && pendingBlocks.element().timeMillis().isDone()) {
            PendingBlock pending = pendingBlocks.remove();
            long timeMillis =
                    Math.max(pending.minTimeMillis(), pending.timeMillis().resultNow());
            BlockDraft draft = pending.draft().withTimeMillis(timeMillis);
            log.propose(draft.block().getLeaderTerm(), draft.serializeBlock());
        }
    }
}
