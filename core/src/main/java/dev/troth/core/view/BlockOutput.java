package dev.troth.core.view;

import dev.troth.core.store.RowSource;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.KeySet;
import dev.troth.proto.RoundUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the state machine produced from one block. None of it may leave the organization before the block is certified.
 *
 * @param timeMillis the block time
 * @param results one list per command batch, one result per command
 * @param outgoing ascending by receiver; includes the organization's stream to itself, which this block also delivered
 * @param answeredPledges this organization's pledges whose offer or withdrawal the home answered in this block
 * @param effects one for each {@code effect_issued} event, in the same order
 * @param notices in the order of their events; in the feed, they follow the effects of the same block
 * @param warnings in the order of their events; in the feed, they follow the notices of the same block
 * @param unforwardedOutcomes the first few outcomes that other members await, for which the leader must submit the receipt
 * @param commonDeadlineMillis a common deadline that is imminent or still has many undecided rounds, or 0; only a
 *     hint for scheduling, which may differ between replicas
 * @param nextTimerMillis when the next timer is due, or {@link Long#MAX_VALUE}; not after {@code timeMillis} if the
 *     work bound left a due timer unfired
 * @param roundTimersMillis the first few distinct due times of rounds after {@code timeMillis}, in ascending order
 * @param nextKeySet set if this block ends a key epoch
 * @param chargedBytes the estimated peak memory of the rounds, resources and pledges after this block
 * @param offerWindowBytes the charges of the offers that peers may have in flight, which this organization must accept
 * @param remainingBudgetBytes what the charges and the reserved windows leave of the block's {@code max_charged_bytes}
 * @param changedState the changes since the previous checkpoint; empty unless this block is a checkpoint
 */
public record BlockOutput(
        long timeMillis,
        List<List<CommandResult>> results,
        BlockEvents events,
        List<OutgoingMessages> outgoing,
        List<PledgeView> answeredPledges,
        List<IssuedEffect> effects,
        List<EffectNotice> notices,
        List<IssuedWarning> warnings,
        RoundChanges roundChanges,
        List<UnforwardedOutcome> unforwardedOutcomes,
        long nextTimerMillis,
        long commonDeadlineMillis,
        ClosingBacklog closingBacklog,
        List<Long> roundTimersMillis,
        @Nullable KeySet nextKeySet,
        long chargedBytes,
        long offerWindowBytes,
        long remainingBudgetBytes,
        List<RowSource> changedState) {
    /** Returns the block's entries of the round feed. */
    public List<RoundUpdate> roundUpdates() {
        return roundChanges.updates();
    }

    /** Returns what the state can be charged if this organization admits nothing more. */
    public long getMemoryDemandBytes() {
        return chargedBytes + offerWindowBytes;
    }
}
