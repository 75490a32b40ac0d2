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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Sets the times of one term's blocks, and passes them to the log in order. A leader cannot notice that all of its clocks
 * stood still. So a block with an input that must not be backdated waits for samples that were requested after its inputs
 * had arrived. Any other block with an old time equals a timely one that a pause follows. Runs on the propose executor.
 */
final class BlockTimeGate {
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

    private static boolean needsSamples(BlockDraft draft, long estimateMillis) {
        return !draft.batches().isEmpty()
                || draft.block().getSlicesList().stream()
                        .anyMatch(slice -> Certificates.getTrustedHeader(slice.getCertificate())
                                                .getTimeMillis()
                                        > estimateMillis
                                || hasOfferOrWithdrawal(slice));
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
