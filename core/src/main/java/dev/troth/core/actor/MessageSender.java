package dev.troth.core.actor;

import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;

import dev.troth.core.wire.WireBody;
import dev.troth.core.wire.WireMessage;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.StreamMessage;
import org.jspecify.annotations.Nullable;

/** Serializes the messages that actors send. Not thread-safe. */
public abstract sealed class MessageSender permits Streams, StreamsView {
    final String organizationId;

    /** Holds the message that is being sent. */
    final WireWriter output = new WireWriter();

    MessageSender(String organizationId) {
        this.organizationId = organizationId;
    }

    public void send(String receiver, String roundId, StreamMessage message) {
        send(receiver, roundId, message, isUrgent(message));
    }

    /** Unless it is {@code urgent}, a message may wait for a later one, and so costs the receiver no certificate check. */
    public void send(String receiver, String roundId, StreamMessage message, boolean urgent) {
        output.clear();
        output.writeFields(message);
        addMessage(receiver, roundId, message, urgent);
    }

    /** Sends a message of which {@code body} writes the fields, without building it unless the receiver is this organization. */
    public void send(String receiver, String roundId, WireBody body, boolean urgent) {
        output.clear();
        body.writeFields(output);
        if (receiver.equals(organizationId)) {
            StreamMessage message = body instanceof WireMessage frequent
                    ? frequent.toProto()
                    : Protobufs.parseTrusted(StreamMessage.parser(), output.toByteString(), "local message");
            addMessage(receiver, roundId, message, urgent);
        } else {
            addMessage(receiver, roundId, null, urgent);
        }
    }

    /** Sends one message to each of {@code receivers}, and serializes it once. Nothing waits for it, so it is not urgent. */
    public void broadcast(Iterable<String> receivers, String roundId, StreamMessage message) {
        output.clear();
        output.writeFields(message);
        for (String receiver : receivers) {
            addMessage(receiver, roundId, message, /* urgent= */ false);
        }
    }

    /** Adds the message that {@link #output} holds. Only a peer's {@code message} can be null. */
    abstract void addMessage(String receiver, String roundId, @Nullable StreamMessage message, boolean urgent);

    static boolean isUrgent(StreamMessage message) {
        return switch (message.getKindCase()) {
            case ANNOUNCE, APPLIED, ACTIVATED, EFFECT_REPORT -> false;
            case OUTCOME -> message.getOutcome().getDispositions().getNumbersCount() > 0;
            case CONTROL -> message.getControl() != STREAM_CONTROL_ACKNOWLEDGE;
            default -> true;
        };
    }
}
