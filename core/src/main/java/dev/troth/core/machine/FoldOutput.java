package dev.troth.core.machine;

import dev.troth.core.actor.MessageBatch;
import dev.troth.core.store.RowSource;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.IssuedEffect;
import dev.troth.core.view.PledgeView;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.KeySet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link BlockOutput} whose messages are not split yet. It shares no mutable state with the actors. */
public record FoldOutput(
        long timeMillis,
        List<List<CommandResult>> results,
        BlockEvents events,
        List<MessageBatch> outgoing,
        List<PledgeView> answeredPledges,
        List<IssuedEffect> effects,
        long nextTimerMillis,
        @Nullable KeySet nextKeySet,
        List<RowSource> changedState) {

    public BlockOutput encode() {
        return new BlockOutput(
                timeMillis,
                results,
                events,
                outgoing.stream().map(MessageBatch::encode).toList(),
                answeredPledges,
                effects,
                nextTimerMillis,
                nextKeySet,
                changedState);
    }
}
