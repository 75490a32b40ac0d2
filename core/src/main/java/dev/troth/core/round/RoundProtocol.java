package dev.troth.core.round;

import static dev.troth.proto.AbortReason.ABORT_REASON_CANCELLED;

import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.Wait;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Caller;
import dev.troth.proto.RoundEvent;
import org.jspecify.annotations.Nullable;

/** Decides the events that follow from a round's state and the time. The round's version selects it, never the block's. */
interface RoundProtocol {

    static RoundProtocol of(Rules roundRules) {
        return roundRules.has(Feature.GRANT_CLOSING) ? GrantProtocol.INSTANCE : VoteProtocol.INSTANCE;
    }

    /** Returns the next event, or null if the round must wait. The caller applies each event and asks again. */
    @Nullable
    RoundEvent decideNextEvent(RoundActor round, HomeContext home);

    /** Requests the probes that the round needs, once {@link #decideNextEvent} has no event. It affects no replay. */
    Wait beginWait(RoundActor round, HomeContext home, PeerProbes probes);

    /** Returns the time of the round's timer, which derives from its stored state. */
    long getDueMillis(RoundActor round, Rules blockRules);

    /** Requires an undecided round. */
    RoundEvent abortRound(RoundActor round, AbortReason reason, HomeContext home);

    default RoundEvent cancelRound(RoundActor round, Caller caller, HomeContext home) {
        RoundEvent.Builder event = abortRound(round, ABORT_REASON_CANCELLED, home).toBuilder();
        event.getDecidedBuilder().setCancelledBy(caller);
        return event.build();
    }
}
