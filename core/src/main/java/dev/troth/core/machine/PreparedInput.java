package dev.troth.core.machine;

import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.owner.effect.ClosureReader;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.ApiError;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Command;
import dev.troth.proto.PledgeNameRow;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A block's inputs, parsed, validated and in canonical form, with the stored rows that they refer to. Immutable. */
public final class PreparedInput {
    /**
     * @param entry the closure entry that precedes a summary, or null
     * @param defect why the message is invalid whatever the state, or null
     */
    record Message(
            Inbound inbound,
            @Nullable ClosureEntry entry,
            @Nullable String defect) {
        Message(Inbound inbound, @Nullable String defect) {
            this(inbound, null, defect);
        }

        /** Call it for each message of a delivery, in order. Returns null for an entry that {@code closures} retains. */
        @Nullable
        Message pairWithEntry(ClosureReader closures) {
            if (defect != null || !(inbound instanceof InboundMessage parsed)) {
                return this;
            }
            try {
                ClosureEntry found = closures.readMessage(parsed);
                if (parsed.message().hasClosureEntry()) {
                    return null;
                }
                return found == null ? this : new Message(parsed, found, null);
            } catch (InvalidMessageException e) {
                return new Message(parsed, e.getReason());
            }
        }
    }

    /** @param needsAcknowledgement false if the delivery holds only acknowledgements */
    record Messages(Delivery delivery, List<Message> messages, boolean needsAcknowledgement) {}

    /** @param defect why the command is invalid whatever the state, or null */
    record CheckedCommand(Command command, @Nullable ApiError defect) {}

    record Commands(Caller caller, List<CheckedCommand> commands) {}

    final long height;
    final Block block;
    /** The members and their key histories after this block's slices. */
    final InboxState inbox;

    final long storedHeight;
    final List<Messages> deliveries;
    final List<Commands> batches;
    /** The stored bindings of the pledge names that the commands mention. */
    final Map<String, PledgeNameRow> storedNames;
    /** Those of the rounds to be opened or announced that are stored as retired. */
    final Set<String> retiredRoundIds;

    private final long offerAndCommandCount;

    PreparedInput(
            long height,
            Block block,
            InboxState inbox,
            long storedHeight,
            List<Messages> deliveries,
            List<Commands> batches,
            Map<String, PledgeNameRow> storedNames,
            Set<String> retiredRoundIds) {
        this.height = height;
        this.block = block;
        this.inbox = inbox;
        this.storedHeight = storedHeight;
        this.deliveries = deliveries;
        this.batches = batches;
        this.storedNames = storedNames;
        this.retiredRoundIds = retiredRoundIds;
        offerAndCommandCount = countOffersAndCommands(deliveries, batches);
    }

    /** Returns the number of offers and commands, which bounds the pledges and rounds that the block adds. */
    long countOffersAndCommands() {
        return offerAndCommandCount;
    }

    private static long countOffersAndCommands(List<Messages> deliveries, List<Commands> batches) {
        long count = 0;
        for (Messages delivery : deliveries) {
            for (Message message : delivery.messages()) {
                count += message.inbound().isOffer() ? 1 : 0;
            }
        }
        for (Commands batch : batches) {
            count += batch.commands().size();
        }
        return count;
    }

    boolean isBehindStall() {
        return block.getBehindStall() && Rules.decode(block.getRulesVersion()).has(Feature.STALL_BLOCKS);
    }

    /** Returns the timer work of the block without that for its inputs, in pledges. */
    long getTimerWork() {
        Rules rules = Rules.decode(block.getRulesVersion());
        if (rules.has(Feature.LOGGED_TIMER_WORK)) {
            return block.getTimerWork() == 0
                    ? StateMachine.DEFAULT_TIMER_WORK
                    : Integer.toUnsignedLong(block.getTimerWork());
        }
        return block.getThrottlesTimers() && rules.has(Feature.THROTTLED_TIMERS)
                ? StateMachine.THROTTLED_TIMER_WORK
                : StateMachine.DEFAULT_TIMER_WORK;
    }
}
