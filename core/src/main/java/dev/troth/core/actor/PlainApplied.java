package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;

/**
 * An Applied of rules version 6 that has only its time and its two hashes, read in place. The offsets are into {@code bytes}.
 *
 * @param bodyStart of the fields of the Applied, which end with the message
 */
@SuppressWarnings("ArrayRecordComponent") // The batch is immutable, and is not copied for each message.
public record PlainApplied(
        String sender, long sequence, String roundId, byte[] bytes, int start, int bodyStart, int end)
        implements Inbound {
    /** The tag and the length of {@code pledges_hash}. */
    static final int PLEDGES_HASH_HEADER_SIZE = 3;

    @Override
    public boolean isOffer() {
        return false;
    }

    public int getOutcomeHashOffset() {
        return getPledgesHashOffset() - PLEDGES_HASH_HEADER_SIZE - Hashes.SIZE;
    }

    public int getPledgesHashOffset() {
        return end - Hashes.SIZE;
    }

    /** Writes the fields of the {@link RoundEvent} that logs this message. */
    public void writeEvent(WireWriter output) {
        int causeMark = output.beginMessage(RoundEvent.CAUSE_FIELD_NUMBER);
        output.writeIdentifier(MessageLocation.SENDER_FIELD_NUMBER, sender);
        output.writeLong(MessageLocation.SEQUENCE_FIELD_NUMBER, sequence);
        output.endMessage(causeMark);
        output.writeBytes(RoundEvent.APPLIED_FIELD_NUMBER, bytes, bodyStart, end - bodyStart);
    }

    @Override
    public InboundMessage parseMessage() {
        ByteString message = ByteString.copyFrom(bytes, start, end - start);
        return new InboundMessage(
                sender, sequence, roundId, Protobufs.parseTrusted(StreamMessage.parser(), message, "Applied"));
    }
}
