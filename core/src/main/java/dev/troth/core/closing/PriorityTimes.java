package dev.troth.core.closing;

import dev.troth.core.validation.Defaults;
import dev.troth.protocol.Mutation;

/** How long a closing round of rules version 6 defers to its rivals. Each method returns 0 for no wait. */
final class PriorityTimes {
    /** About one request and its report. */
    private static final long BACKOFF_MILLIS = 64;

    private static final int FIRST_BACKOFF_ATTEMPT = 3;

    /** Spreads the bits of a hash code. */
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private PriorityTimes() {}

    /** Returns until when the round waits for the undecided rounds that have priority. Only its first attempt does. */
    static long getWaitEndMillis(ClosingRound round) {
        ClosingState state = round.getClosingState();
        if (state.getAttempt() != 1 || Mutation.NO_PRIORITY_WAIT.isActive()) {
            return 0;
        }
        long startMillis = state.getAttemptStartMillis();
        return Math.min(
                state.subtractBacklog(startMillis) + Defaults.getPriorityWaitMillis(round.getTerms()),
                ClosingTimes.getCutoffMillis(round, startMillis));
    }

    /**
     * Returns until when the round delays its request. The rounds of a chain across homes can request and withdraw in
     * phase, so that each round trip decides only one. So half of the repeated attempts begin late.
     */
    static long getBackoffEndMillis(ClosingRound round) {
        ClosingState state = round.getClosingState();
        if (state.getAttempt() < FIRST_BACKOFF_ATTEMPT) {
            return 0;
        }
        long hash = (((long) round.getId().hashCode() << Integer.SIZE) + state.getAttempt()) * GOLDEN_RATIO;
        boolean isDelayed = (hash ^ (hash >>> Integer.SIZE)) * GOLDEN_RATIO < 0;
        long endMillis = state.getAttemptStartMillis() + BACKOFF_MILLIS;
        return isDelayed && endMillis < ClosingTimes.getCutoffMillis(round, state.getAttemptStartMillis())
                ? endMillis
                : 0;
    }
}
