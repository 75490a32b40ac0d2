package dev.troth.core.actor;

import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * An Outcome that has only its summary, with the round's closure entry if there is one. Both have a canonical encoding.
 *
 * @param sequence that of the summary
 */
public record ScannedOutcome(
        String sender,
        long sequence,
        String roundId,
        OutcomeSummary summary,
        @Nullable ClosureEntry entry) implements Inbound {
    @Override
    public boolean isOffer() {
        return false;
    }

    /** Returns the summary's message. */
    @Override
    public InboundMessage parseMessage() {
        return new InboundMessage(
                sender,
                sequence,
                roundId,
                StreamMessage.newBuilder()
                        .setRoundName(Identifiers.getName(roundId))
                        .setOutcome(Outcome.newBuilder().setSummary(summary))
                        .build());
    }
}
