package dev.troth.core.actor;

import dev.troth.proto.MessageLocation;
import dev.troth.proto.StreamMessage;

/**
 * A parsed message from another organization or from this one.
 *
 * @param roundId empty for a stream control message
 */
public record InboundMessage(String sender, long sequence, String roundId, StreamMessage message) implements Inbound {
    @Override
    public boolean isOffer() {
        return message.hasOffer();
    }

    @Override
    public InboundMessage parseMessage() {
        return this;
    }

    /** Returns the location without its height, which is that of the event that refers to it. */
    public MessageLocation getLocation() {
        return MessageLocation.newBuilder()
                .setSender(sender)
                .setSequence(sequence)
                .build();
    }
}
