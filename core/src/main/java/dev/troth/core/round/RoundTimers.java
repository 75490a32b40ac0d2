package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.proto.RoundTerms;

/** The times at which a round acts without a message. They derive from its state, and are not stored. */
final class RoundTimers {
    private RoundTimers() {}

    /** Returns when {@link RoundEvaluation} may next have an event for the round. */
    static long getDueMillis(RoundActor round) {
        long dueMillis = Math.min(round.getEvaluateAtMillis(), getConfirmationTimeoutMillis(round));
        if (round.getOutcome() != null) {
            return dueMillis;
        }
        if (!round.hasClosing()) {
            return Math.min(round.getEvaluateAtMillis(), round.getDeadlineMillis());
        }
        long graceEndMillis = isGraceRunning(round) ? round.getClosing().getGraceEndMillis() : TimerQueue.NEVER;
        return Math.min(dueMillis, Math.min(getExpiryMillis(round), graceEndMillis));
    }

    /** Returns when the round aborts if it is still closing. */
    static long getExpiryMillis(RoundActor round) {
        RoundTerms terms = round.getTerms();
        long decideByMillis = terms.getDecideByMillis() == 0 ? TimerQueue.NEVER : terms.getDecideByMillis();
        return round.getRules().has(Feature.WINDOW_EXPIRY) && round.isCancellable()
                ? Math.min(decideByMillis, terms.getWindow().getEndMillis())
                : decideByMillis;
    }

    static long getConfirmationTimeoutMillis(RoundActor round) {
        Confirmations confirmations = round.findConfirmations();
        return confirmations != null && confirmations.isAwaiting()
                ? confirmations.getRequestMillis() + round.getTerms().getGraceMillis()
                : TimerQueue.NEVER;
    }

    static boolean isGraceRunning(RoundActor round) {
        return round.getOutcome() == null
                && round.hasClosing()
                && !round.getClosing().isGraceElapsed();
    }
}
