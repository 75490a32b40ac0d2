package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;

/**
 * Verified messages that continue the stream from {@code sender} without a gap or a duplicate.
 *
 * @param messages serialized {@code StreamMessage}s; the sender certified them, but they may be malformed
 * @param acknowledgedCount the number of messages that {@code sender} has received on the reverse stream
 */
public record Delivery(String sender, long firstSequence, PackedBytes messages, long acknowledgedCount) {}
