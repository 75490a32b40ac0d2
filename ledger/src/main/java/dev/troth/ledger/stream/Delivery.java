package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;

/**
 * Verified messages that continue the stream from {@code sender} without a gap or a duplicate.
 *
 * @param messages serialized {@code StreamMessage}s; the sender certified them, but they may be malformed
 * @param acknowledgedCount the number of messages that {@code sender} has received on the reverse stream
 * @param rulesVersion of the sender's block that certified the last message
 */
public record Delivery(
        String sender, long firstSequence, PackedBytes messages, long acknowledgedCount, int rulesVersion) {}
