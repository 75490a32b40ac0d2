package dev.troth.core.actor;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;

/**
 * An {@code effects_acknowledged} in its canonical encoding, read in place. The offsets are into {@code bytes}.
 *
 * @param bodyStart of the fields of the PledgeNumbers, which end with the message
 * @param numbers at least one, and all positive
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and neither array changes.
public record PlainAcknowledgements(
        String sender, long sequence, String roundId, byte[] bytes, int start, int bodyStart, int end, int[] numbers)
        implements Inbound {
    @Override
    public boolean isOffer() {
        return false;
    }

    /** Writes the fields of the {@link RoundEvent} that logs this message. */
    public void writeEvent(WireWriter output) {
        int causeMark = output.beginMessage(RoundEvent.CAUSE_FIELD_NUMBER);
        output.writeIdentifier(MessageLocation.SENDER_FIELD_NUMBER, sender);
        output.writeLong(MessageLocation.SEQUENCE_FIELD_NUMBER, sequence);
        output.endMessage(causeMark);
        output.writeBytes(RoundEvent.EFFECTS_ACKNOWLEDGED_FIELD_NUMBER, bytes, bodyStart, end - bodyStart);
    }

    @Override
    public InboundMessage parseMessage() {
        ByteString message = ByteString.copyFrom(bytes, start, end - start);
        return new InboundMessage(
                sender, sequence, roundId, Protobufs.parseTrusted(StreamMessage.parser(), message, "acknowledgements"));
    }
}
