package dev.troth.core.actor;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.PackedBytes;

/**
 * The summaries without a closure entry among consecutive summaries of one delivery. They are not parsed yet.
 *
 * @param firstSequence that of element 0 of {@code messages}
 * @param indexes ascending, in {@code messages}
 */
public record BystanderSummaries(String sender, long firstSequence, PackedBytes messages, LongList indexes)
        implements Inbound {
    @Override
    public String roundId() {
        return "";
    }

    @Override
    public boolean isOffer() {
        return false;
    }

    @Override
    public InboundMessage parseMessage() {
        throw new InvariantViolation("the summaries from sender=" + sender + " are not one message");
    }
}
