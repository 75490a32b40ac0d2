package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.GrantRules;
import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.Wait;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.RoundEvent;
import org.jspecify.annotations.Nullable;

/** The protocol of rules version 4: owners grant kW, the home selects the pledges, and probes show who is reachable. */
enum GrantProtocol implements RoundProtocol {
    INSTANCE;

    @Override
    public @Nullable RoundEvent decideNextEvent(RoundActor round, HomeContext home) {
        if (round.getOutcome() != null) {
            Contingency contingency = round.findContingency();
            return contingency == null
                    ? new DecidedEvaluation(round, home).decideNextEvent()
                    : new ContingencyRules(round, contingency, home).decideNextEvent();
        }
        return GrantRules.of(round).decideNextEvent(round, home);
    }

    @Override
    public Wait beginWait(RoundActor round, HomeContext home, PeerProbes probes) {
        if (round.getOutcome() != null) {
            Contingency contingency = round.findContingency();
            return contingency == null
                    ? new DecidedEvaluation(round, home).beginWait(probes)
                    : new ContingencyRules(round, contingency, home).beginWait(probes);
        }
        return GrantRules.of(round).beginWait(round, home, probes);
    }

    @Override
    public long getDueMillis(RoundActor round, Rules blockRules) {
        // An open round whose time is after its deadline is postponed.
        return round.isOpen() && round.getEvaluateAtMillis() == TimerQueue.NEVER
                ? round.getDeadlineMillis()
                : round.getEvaluateAtMillis();
    }

    @Override
    public RoundEvent abortRound(RoundActor round, AbortReason reason, HomeContext home) {
        return GrantRules.of(round).abortRound(round, reason, home);
    }
}
