package dev.troth.core.closing;

/** The block times at which the rules for a closing round change. */
final class ClosingTimes {
    /** Leaves time for one probe between the end of grace and the limit. */
    private static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;

    /** Leaves time for the Applied that an activation needs. */
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    private ClosingTimes() {}

    /** Returns when the round aborts. */
    static long getExpiryMillis(ClosingRound round) {
        return Math.min(round.getDecideByMillis(), round.getTerms().getWindow().getEndMillis());
    }

    /** Returns from when the round cannot finalize. */
    static long getLimitMillis(ClosingRound round) {
        return Math.min(round.getDecideByMillis(), round.getDeliveryLimitMillis());
    }

    /** Returns from when an effect that the outcome defers could expire although no link fails. */
    static long getDeferralLimitMillis(ClosingRound round) {
        return round.getDeliveryLimitMillis() - ACTIVATION_MARGIN_MILLIS;
    }

    /** Returns the latest end of a wait from {@code startMillis}. It gets at least half of the time until the limit. */
    static long getCutoffMillis(ClosingRound round, long startMillis) {
        return subtractCutoffMargin(getLimitMillis(round), startMillis);
    }

    private static long subtractCutoffMargin(long limitMillis, long startMillis) {
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
    }

    /** Returns when grace ends if the home keeps running. {@code decide_by} does not shorten it. */
    static long getGraceEndMillis(ClosingRound round, HomeContext home) {
        ClosingState state = round.getClosingState();
        long startMillis = state.getAttemptStartMillis();
        long outageMillis = Math.max(0, home.skippedMillis() - state.getSkippedMillis());
        return Math.min(
                subtractCutoffMargin(round.getDeliveryLimitMillis(), startMillis),
                startMillis + outageMillis + round.getTerms().getGraceMillis());
    }
}
