package dev.troth.core.round;

import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.Wait;
import dev.troth.core.legacy.EarlyEvaluation;
import dev.troth.core.legacy.Outcomes;
import dev.troth.core.legacy.RoundEvaluation;
import dev.troth.core.legacy.VoteTimers;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.RoundEvent;
import org.jspecify.annotations.Nullable;

/** The protocol of rules versions 1 to 3, with votes, locks and confirmations. Its output must never change. */
enum VoteProtocol implements RoundProtocol {
    INSTANCE;

    @Override
    public @Nullable RoundEvent decideNextEvent(RoundActor round, HomeContext home) {
        return RoundEvaluation.decideNextEvent(
                round, home.blockRules(), home.peerRules(), home.nowMillis(), home.discontinuityMillis(), home.leads());
    }

    @Override
    public Wait beginWait(RoundActor round, HomeContext home, PeerProbes probes) {
        return new Wait(
                round.isOpen()
                        ? EarlyEvaluation.getNextMillis(round, home.nowMillis(), home.leads())
                        : VoteTimers.getNextEvaluationMillis(round, home.blockRules(), home.nowMillis()));
    }

    @Override
    public long getDueMillis(RoundActor round, Rules blockRules) {
        return VoteTimers.getDueMillis(round, blockRules);
    }

    @Override
    public RoundEvent abortRound(RoundActor round, AbortReason reason, HomeContext home) {
        return Outcomes.abortRound(round, reason, home.nowMillis());
    }
}
