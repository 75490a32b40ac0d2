package dev.troth.core.owner.effect;

import dev.troth.core.actor.BystanderSummaries;
import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.LongList;
import dev.troth.core.actor.ScannedOutcome;
import dev.troth.ledger.PackedBytes;
import dev.troth.proto.ClosureEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the closures in one delivery, and parses no summary of a round without an entry. It reads no actor state. */
public final class DeliveryScanner {
    private final String sender;
    private final long firstSequence;
    private final PackedBytes messages;
    private final ClosureReader reader;
    private final Consumer<Inbound> output;
    private final ClosureScanner scanner;

    /** Null unless the last message was a summary, and it or one before it lacked an entry. */
    private @Nullable BystanderSummaries bystanders;

    /** @param reader also gets the delivery's messages that {@link #tryRead} leaves to the parser */
    public DeliveryScanner(
            String sender, long firstSequence, PackedBytes messages, ClosureReader reader, Consumer<Inbound> output) {
        this.sender = sender;
        this.firstSequence = firstSequence;
        this.messages = messages;
        this.reader = reader;
        this.output = output;
        scanner = new ClosureScanner(sender);
    }

    /** Takes every index in turn. Returns false if the message is left to the parser. */
    public boolean tryRead(int index) {
        ClosureScanner.Kind kind = scanner.scanMessage(messages, index);
        if (kind == ClosureScanner.Kind.SUMMARY) {
            readSummary(index);
            return true;
        }
        bystanders = null;
        ClosureEntry entry = kind == ClosureScanner.Kind.ENTRY ? scanner.parseEntry() : null;
        return entry != null && reader.tryAddEntry(firstSequence + index, scanner.getRoundId(), entry);
    }

    private void readSummary(int index) {
        if (reader.hasUnpairedEntries()) {
            String roundId = scanner.getRoundId();
            ClosureEntry entry = reader.takeEntry(roundId);
            if (entry != null) {
                output.accept(new ScannedOutcome(sender, firstSequence + index, roundId, scanner.getSummary(), entry));
                return;
            }
        }
        if (bystanders == null) {
            bystanders = new BystanderSummaries(sender, firstSequence, messages, new LongList());
            output.accept(bystanders);
        }
        bystanders.indexes().add(index);
    }
}
