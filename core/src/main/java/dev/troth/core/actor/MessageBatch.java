package dev.troth.core.actor;

import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.function.Supplier;

/** The {@link OutgoingMessages} of one block and receiver, before they are built and serialized. */
public record MessageBatch(
        String receiver, long firstSequence, List<Supplier<StreamMessage>> messages, long acknowledgedCount) {
    public OutgoingMessages encode() {
        var encoded = new PackedBytes.Builder(messages.size(), 64 * messages.size());
        boolean urgent = false;
        for (Supplier<StreamMessage> source : messages) {
            StreamMessage message = source.get();
            encoded.add(message);
            urgent |= isUrgent(message);
        }
        return new OutgoingMessages(receiver, firstSequence, encoded.build(), acknowledgedCount, urgent);
    }

    private static boolean isUrgent(StreamMessage message) {
        return switch (message.getKindCase()) {
            case ANNOUNCE, EFFECT_REPORT -> false;
            case OUTCOME -> message.getOutcome().getDispositions().getNumbersCount() > 0;
            case CONTROL -> message.getControl() != STREAM_CONTROL_ACKNOWLEDGE;
            default -> true;
        };
    }
}
