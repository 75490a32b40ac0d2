package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;

/**
 * The messages that one block adds to the stream to {@code receiver}.
 *
 * @param messages serialized {@code StreamMessage}s; never empty
 * @param acknowledgedCount the number of messages received from {@code receiver}, this block included
 * @param urgent false if the sender may delay these messages to share a certificate with later ones
 */
public record OutgoingMessages(
        String receiver, long firstSequence, PackedBytes messages, long acknowledgedCount, boolean urgent) {}
