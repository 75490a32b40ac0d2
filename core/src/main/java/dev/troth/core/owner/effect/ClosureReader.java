package dev.troth.core.owner.effect;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs each {@code ClosureEntry} of one delivery with its round's summary. It reads no actor state, so it can run off the
 * fold thread. Only the round's name links the two, so a defect of either concerns no other round.
 */
public final class ClosureReader {
    private record Entry(long sequence, ClosureEntry body) {}

    private final String sender;
    private final Map<String, Entry> unpairedByRoundId = new LinkedHashMap<>();

    public ClosureReader(String sender) {
        this.sender = sender;
    }

    /** Reads the stream's next message. Returns the round's entry if the message is its outcome, and otherwise null. */
    public @Nullable ClosureEntry readMessage(InboundMessage inbound) throws InvalidMessageException {
        StreamMessage message = inbound.message();
        if (message.hasClosureEntry()) {
            if (!message.getTermsHash().isEmpty()) {
                throw new InvalidMessageException("terms_hash is set with kind=CLOSURE_ENTRY");
            }
            if (!tryAddEntry(inbound.sequence(), inbound.roundId(), message.getClosureEntry())) {
                throw new InvalidMessageException("round " + inbound.roundId() + " already has a closure entry");
            }
            return null;
        }
        return message.hasOutcome() ? takeEntry(inbound.roundId()) : null;
    }

    /** Returns false, and changes nothing, if the round already has an entry. */
    public boolean tryAddEntry(long sequence, String roundId, ClosureEntry entry) {
        return unpairedByRoundId.putIfAbsent(roundId, new Entry(sequence, entry)) == null;
    }

    public boolean hasUnpairedEntries() {
        return !unpairedByRoundId.isEmpty();
    }

    /** Takes the round id of the stream's next summary. */
    public @Nullable ClosureEntry takeEntry(String roundId) {
        if (unpairedByRoundId.isEmpty()) {
            return null;
        }
        Entry entry = unpairedByRoundId.remove(
                Mutation.CLOSURE_PAIRED_BY_POSITION.isActive()
                        ? unpairedByRoundId.keySet().iterator().next()
                        : roundId);
        return entry == null ? null : entry.body();
    }

    /** Returns the entries that no summary has followed. */
    public List<InboundMessage> listUnpairedEntries() {
        return unpairedByRoundId.isEmpty()
                ? List.of()
                : unpairedByRoundId.entrySet().stream()
                        .map(unpaired -> new InboundMessage(
                                sender,
                                unpaired.getValue().sequence(),
                                unpaired.getKey(),
                                StreamMessage.newBuilder()
                                        .setRoundName(Identifiers.getName(unpaired.getKey()))
                                        .setClosureEntry(unpaired.getValue().body())
                                        .build()))
                        .toList();
    }
}
