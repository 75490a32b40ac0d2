package dev.troth.core.escrow;

import dev.troth.core.actor.Refusals;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowEvent;
import dev.troth.protocol.ApiErrors;
import java.util.List;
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

    /** All {@code changes} concern one pledge. */
    record ChangePledge(Participation round, List<PledgeChange> changes) implements CommandDecision {}

    static CommandDecision changePledge(Participation round, OwnPledge pledge, PledgeEvent event) {
        return new ChangePledge(round, List.of(new PledgeChange(pledge, event)));
    }

    static CommandDecision reply(PledgeView pledge) {
        return new Reply(new CommandResult.OfPledge(pledge));
    }

    static CommandDecision refuse(ErrorCode code, String message) {
        return refuse(ApiErrors.create(code, message));
    }

    static CommandDecision refuse(ApiError error) {
        return new Reply(new CommandResult.Refused(error));
    }

    static CommandDecision denyPermission(Caller caller, String action) {
        return new Reply(Refusals.denyPermission(caller, action));
    }
}
