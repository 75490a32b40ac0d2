package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MessageBatch;

/** Converts between a list of messages and the two fields of a {@link MessageBatch} that hold it. */
public final class Batches {
    private Batches() {}

    /** Replaces the messages of {@code batch}, and returns it. */
    public static MessageBatch.Builder setMessages(MessageBatch.Builder batch, PackedBytes messages) {
        batch.setMessageBytes(messages.getConcatenation()).clearMessageSizes();
        for (int index = 0; index < messages.size(); index++) {
            batch.addMessageSizes(messages.getLength(index));
        }
        return batch;
    }

    /** Requires a batch that this organization built, or that passed {@link #validate}. */
    public static PackedBytes getMessages(MessageBatch batch) {
        int[] offsets = new int[batch.getMessageSizesCount() + 1];
        for (int index = 1; index < offsets.length; index++) {
            offsets[index] = offsets[index - 1] + batch.getMessageSizes(index - 1);
        }
        return PackedBytes.split(batch.getMessageBytes(), offsets);
    }

    /** Requires at least one message, and sizes that cover {@code message_bytes} exactly. */
    public static void validate(MessageBatch batch) throws VerificationException {
        if (batch.getMessageSizesCount() == 0) {
            throw new VerificationException("a batch has no messages");
        }
        long byteCount = 0;
        for (int index = 0; index < batch.getMessageSizesCount(); index++) {
            byteCount += Integer.toUnsignedLong(batch.getMessageSizes(index));
        }
        if (byteCount != batch.getMessageBytes().size()) {
            throw new VerificationException("a batch has message_sizes that total " + byteCount + ", and "
                    + batch.getMessageBytes().size() + " message_bytes");
        }
    }
}
