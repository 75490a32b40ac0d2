package dev.troth.core.round;

import dev.troth.core.closing.HomeContext;
import dev.troth.core.closing.OutcomeBuilder;
import dev.troth.core.closing.Wait;
import dev.troth.core.home.day.DayClosing;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.RoundEvent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The protocol of a round with intervals or zone limits. From the decision on, it is {@link GrantProtocol}. */
enum DayProtocol implements RoundProtocol {
    INSTANCE;

    @Override
    public @Nullable RoundEvent decideNextEvent(RoundActor round, HomeContext home) {
        return round.getOutcome() == null
                ? createClosing(round).decideNextEvent(home)
                : GrantProtocol.INSTANCE.decideNextEvent(round, home);
    }

    @Override
    public Wait beginWait(RoundActor round, HomeContext home, PeerProbes probes) {
        return round.getOutcome() == null
                ? createClosing(round).beginWait(home, probes)
                : GrantProtocol.INSTANCE.beginWait(round, home, probes);
    }

    @Override
    public long getDueMillis(RoundActor round, Rules blockRules) {
        return GrantProtocol.INSTANCE.getDueMillis(round, blockRules);
    }

    @Override
    public RoundEvent abortRound(RoundActor round, AbortReason reason, HomeContext home) {
        return OutcomeBuilder.abortOpenRound(round, reason, home.nowMillis());
    }

    static DayClosing createClosing(RoundActor round) {
        return new DayClosing(round, Objects.requireNonNull(round.findDay()));
    }
}
