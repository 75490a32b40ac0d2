package dev.troth.ledger.stream;

import dev.troth.proto.BlockHeader;
import dev.troth.proto.StreamMessage;

/**
 * A message that a majority of {@code sender}'s replicas certified.
 *
 * @param header of the sender's block that added the message, or of a later one
 */
public record VerifiedMessage(
        String sender, String receiver, long sequence, BlockHeader header, StreamMessage message) {}
