package dev.troth.core.closing;

import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.proto.AbortReason;
import dev.troth.proto.RoundEvent;
import org.jspecify.annotations.Nullable;

/** How an undecided round of rules version 4 or later gets its shared capacity. The round's version selects it. */
public enum GrantRules {
    /** Each claim has its own grant. */
    CLAIMS {
        @Override
        public @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home) {
            return home.nowMillis() < round.getDeadlineMillis()
                    ? EarlyGrants.decideNextEvent(round, home)
                    : ClosingEvaluation.decideNextEvent(round, home);
        }

        @Override
        Wait beginClosingWait(ClosingRound round, HomeContext home, PeerProbes probes) {
            return ClosingWait.beginWait(round, home, probes);
        }

        @Override
        public RoundEvent abortRound(ClosingRound round, AbortReason reason, HomeContext home) {
            return GrantOutcomes.abortRound(round, reason, ClaimLimits.REPORTED, home);
        }
    },

    /** Since rules version 6: the rounds of one deadline share a grant on each resource. */
    POOLS {
        @Override
        public @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home) {
            if (home.nowMillis() < round.getDeadlineMillis()) {
                PooledEvaluation.requestEarly(round, home);
                return null;
            }
            return PooledEvaluation.decideNextEvent(round, home);
        }

        @Override
        Wait beginClosingWait(ClosingRound round, HomeContext home, PeerProbes probes) {
            long priorityEndMillis = PriorityTimes.getWaitEndMillis(round);
            if (priorityEndMillis > home.nowMillis() && round.getClosingState().hasContendedClaim()) {
                home.pools().refreshOwners(round, priorityEndMillis + REFRESH_MILLIS_AFTER_WAIT);
            }
            return ClosingWait.beginWait(round, home, probes);
        }

        @Override
        public RoundEvent abortRound(ClosingRound round, AbortReason reason, HomeContext home) {
            return PooledEvaluation.abortRound(round, reason, home);
        }
    };

    /** Nearly all conflicts end within this time after the priority wait. */
    private static final long REFRESH_MILLIS_AFTER_WAIT = 500;

    public static GrantRules of(ClosingRound round) {
        return round.getRules().has(Feature.POOLED_GRANTS) ? POOLS : CLAIMS;
    }

    /** Returns the next event, or null if the round must wait. */
    public abstract @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home);

    /** Requests the probes that the round needs, once {@link #decideNextEvent} has no event. */
    public Wait beginWait(ClosingRound round, HomeContext home, PeerProbes probes) {
        return round.isOpen() ? EarlyGrants.beginWait(round, home, probes) : beginClosingWait(round, home, probes);
    }

    public abstract RoundEvent abortRound(ClosingRound round, AbortReason reason, HomeContext home);

    abstract Wait beginClosingWait(ClosingRound round, HomeContext home, PeerProbes probes);
}
