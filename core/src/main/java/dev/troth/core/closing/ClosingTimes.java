package dev.troth.core.closing;

import dev.troth.core.round.HomeContext;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundTimers;

/** The block times at which the rules for a closing round change. */
final class ClosingTimes {
    /** Leaves time for one probe between the end of grace and the limit. */
    private static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;

    /** Leaves time for the Applied that an activation needs. */
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    private ClosingTimes() {}

    /** Returns when the round aborts. */
    static long getExpiryMillis(RoundActor round) {
        return Math.min(
                RoundTimers.getDecideByMillis(round),
                round.getTerms().getWindow().getEndMillis());
    }

    /** Returns from when the round cannot finalize. */
    static long getLimitMillis(RoundActor round) {
        return Math.min(RoundTimers.getDecideByMillis(round), RoundTimers.getDeliveryLimitMillis(round));
    }

    /** Returns from when an effect that the outcome defers could expire although no link fails. */
    static long getDeferralLimitMillis(RoundActor round) {
        return RoundTimers.getDeliveryLimitMillis(round) - ACTIVATION_MARGIN_MILLIS;
    }

    /** Returns the latest end of a wait from {@code startMillis}. It gets at least half of the time until the limit. */
    static long getCutoffMillis(RoundActor round, long startMillis) {
        long limitMillis = getLimitMillis(round);
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
    }

    /** Returns when grace ends if the home keeps running. */
    static long getGraceEndMillis(RoundActor round, HomeContext home) {
        ClosingState state = round.getClosingState();
        long startMillis = state.getAttemptStartMillis();
        long outageMillis = Math.max(0, home.skippedMillis() - state.getSkippedMillis());
        return Math.min(
                getCutoffMillis(round, startMillis),
                startMillis + outageMillis + round.getTerms().getGraceMillis());
    }
}
