package dev.troth.core.owner.effect;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Mutation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each {@code ClosureEntry} of one delivery with its round's summary. It reads no actor state, so it can run off the
 * fold thread. Only the round's name links the two, so a defect of either concerns no other round.
 */
public final class ClosureReader {
    private final Map<String, InboundMessage> unpairedByRoundId = new LinkedHashMap<>();

    /** Reads the stream's next message. Returns the round's entry if the message is its outcome, and otherwise null. */
    public @Nullable ClosureEntry readMessage(InboundMessage inbound) throws InvalidMessageException {
        StreamMessage message = inbound.message();
        if (message.hasClosureEntry()) {
            if (!message.getTermsHash().isEmpty()) {
                throw new InvalidMessageException("terms_hash is set with kind=CLOSURE_ENTRY");
            }
            if (unpairedByRoundId.putIfAbsent(inbound.roundId(), inbound) != null) {
                throw new InvalidMessageException("round " + inbound.roundId() + " already has a closure entry");
            }
            return null;
        }
        if (!message.hasOutcome() || unpairedByRoundId.isEmpty()) {
            return null;
        }
        InboundMessage entry = unpairedByRoundId.remove(
                Mutation.CLOSURE_PAIRED_BY_POSITION.isActive()
                        ? unpairedByRoundId.keySet().iterator().next()
                        : inbound.roundId());
        return entry == null ? null : entry.message().getClosureEntry();
    }

    /** Returns the entries that no summary has followed. */
    public Collection<InboundMessage> listUnpairedEntries() {
        return unpairedByRoundId.values();
    }
}
