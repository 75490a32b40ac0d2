package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;
import java.util.List;

/**
 * The messages that one block adds to the stream to {@code receiver}.
 *
 * @param batches in stream order; never empty. Before rules version 6 there is exactly one.
 * @param acknowledgedCount the number of messages received from {@code receiver}, this block included
 * @param urgent false if the sender may delay these messages to share a certificate with later ones
 */
public record OutgoingMessages(
        String receiver, long firstSequence, List<Batch> batches, long acknowledgedCount, boolean urgent) {
    /**
     * Consecutive messages of the stream.
     *
     * @param messages serialized {@code StreamMessage}s; never empty
     * @param isShared true if the block sends this instance of {@code messages} to several receivers. It is then hashed
     *     and stored once, and each of them learns the salts of all its messages.
     */
    public record Batch(PackedBytes messages, boolean isShared) {}

    /** Takes one private batch. */
    public OutgoingMessages(
            String receiver, long firstSequence, PackedBytes messages, long acknowledgedCount, boolean urgent) {
        this(receiver, firstSequence, List.of(new Batch(messages, false)), acknowledgedCount, urgent);
    }

    /** Returns the messages of all batches. It copies them if there are several batches. */
    public PackedBytes messages() {
        return PackedBytes.concat(batches.stream().map(Batch::messages).toList());
    }
}
