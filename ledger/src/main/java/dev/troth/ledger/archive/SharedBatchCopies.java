package dev.troth.ledger.archive;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import java.util.HashMap;
import java.util.Map;

/** Finds the batches of a block that repeat a shared batch, so that its messages are stored, sent and hashed only once. */
public final class SharedBatchCopies {
    private final Map<Integer, OutgoingBatch> firstBatchesByNumber = new HashMap<>();

    /** Removes the messages, the seed and the root of each copy. Returns {@code block} itself if it shares no batch. */
    public static ArchivedBlock strip(ArchivedBlock block) {
        if (!hasSharedBatch(block)) {
            return block;
        }
        SharedBatchCopies copies = new SharedBatchCopies();
        ArchivedBlock.Builder stripped = block.toBuilder();
        for (int index = 0; index < block.getOutgoingCount(); index++) {
            OutgoingBatch outgoing = block.getOutgoing(index);
            if (copies.isCopy(outgoing)) {
                stripped.setOutgoing(index, replaceContent(outgoing, OutgoingBatch.getDefaultInstance()));
            }
        }
        return stripped.build();
    }

    /** Reverses {@link #strip}. The copies share the memory of the messages. */
    public static ArchivedBlock restore(ArchivedBlock stripped) throws VerificationException {
        if (!hasSharedBatch(stripped)) {
            return stripped;
        }
        SharedBatchCopies copies = new SharedBatchCopies();
        ArchivedBlock.Builder block = stripped.toBuilder();
        for (int index = 0; index < stripped.getOutgoingCount(); index++) {
            OutgoingBatch outgoing = stripped.getOutgoing(index);
            int number = outgoing.getSharedNumber();
            if (!isStripped(outgoing)) {
                copies.firstBatchesByNumber.putIfAbsent(number, outgoing);
                continue;
            }
            OutgoingBatch first = copies.firstBatchesByNumber.get(number);
            if (first == null) {
                throw new VerificationException("no earlier batch has the messages of shared_number=" + number);
            }
            block.setOutgoing(index, replaceContent(outgoing, first));
        }
        return block.build();
    }

    static boolean isStripped(OutgoingBatch outgoing) {
        return outgoing.getSharedNumber() != 0 && outgoing.getBatch().getMessageSizesCount() == 0;
    }

    /** Takes the batches of one block in order. Returns whether the first with this shared number has the same content. */
    boolean isCopy(OutgoingBatch outgoing) {
        if (outgoing.getSharedNumber() == 0) {
            return false;
        }
        OutgoingBatch first = firstBatchesByNumber.putIfAbsent(outgoing.getSharedNumber(), outgoing);
        return first != null && replaceContent(outgoing, first).equals(outgoing);
    }

    private static boolean hasSharedBatch(ArchivedBlock block) {
        return block.getOutgoingList().stream().anyMatch(outgoing -> outgoing.getSharedNumber() != 0);
    }

    private static OutgoingBatch replaceContent(OutgoingBatch outgoing, OutgoingBatch source) {
        MessageBatch batch = source.getBatch().toBuilder()
                .setAcknowledgedCount(outgoing.getBatch().getAcknowledgedCount())
                .build();
        return outgoing.toBuilder()
                .setBatch(batch)
                .setMessagesRoot(source.getMessagesRoot())
                .build();
    }
}
