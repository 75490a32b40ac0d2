package dev.troth.core.escrow;

import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.EscrowEvent;
import org.jspecify.annotations.Nullable;

/** What an agent's command leads to. After an event, the result is the pledge's new state. */
sealed interface CommandDecision {
    /** The command has no event. */
    record Reply(CommandResult result) implements CommandDecision {}

    record RecordPledge(
            ResourceActor resource,
            Participation round,
            NewPledge event,
            @Nullable OwnPledge replaced) implements CommandDecision {}

    /** The event binds the pledge's name. */
    record RefusePledge(ResourceActor resource, EscrowEvent event) implements CommandDecision {}

    record ChangePledge(OwnPledge pledge, PledgeEvent event) implements CommandDecision {}
}
