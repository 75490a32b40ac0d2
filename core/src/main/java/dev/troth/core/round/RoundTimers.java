package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.protocol.Mutation;
import java.util.Objects;
import java.util.stream.LongStream;

/** The times at which a round acts without a message. They derive from its state and the block's rules, and are not stored. */
final class RoundTimers {
    /** Leaves time for the Applied that an activation needs. It is below the wait margin, so it adds no wait. */
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    /** Leaves time for one Confirm between the end of a wait and the round's expiry. */
    private static final long MAX_WAIT_MARGIN_MILLIS = 2_000;

    /** A peer's upgrade is no input of a round, so one that may be waiting for it is evaluated at this interval. */
    private static final long UPGRADE_CHECK_INTERVAL_MILLIS = 10_000;

    private RoundTimers() {}

    /** Returns when {@link RoundEvaluation} may next have an event for the round. */
    static long getDueMillis(RoundActor round, Rules blockRules) {
        if (round.isOpen()) {
            return Math.min(round.getEvaluateAtMillis(), round.getDeadlineMillis());
        }
        long dueMillis = Math.min(round.getEvaluateAtMillis(), getConfirmationTimeoutMillis(round, blockRules));
        if (round.getOutcome() != null) {
            return dueMillis;
        }
        long graceEndMillis = isGraceRunning(round) ? round.getClosing().getGraceEndMillis() : TimerQueue.NEVER;
        return Math.min(dueMillis, Math.min(getExpiryMillis(round, blockRules), graceEndMillis));
    }

    /** Returns the next time that changes the evaluation of a round that is not open, and need not lead to an event. */
    static long getNextEvaluationMillis(RoundActor round, Rules blockRules, long nowMillis) {
        if (round.getOutcome() != null) {
            long endMillis = getLatestWindowEndMillis(round);
            if (round.getSettlement().getDeferred().isEmpty() || nowMillis >= endMillis) {
                return TimerQueue.NEVER;
            }
            if (isNearWindowEnd(round, blockRules, nowMillis)) {
                return endMillis;
            }
            return LostActivations.appliesTo(round, blockRules)
                    ? Math.min(endMillis, nowMillis + UPGRADE_CHECK_INTERVAL_MILLIS)
                    : TimerQueue.NEVER;
        }
        long cutoffMillis = getNextCutoffMillis(round, blockRules, nowMillis);
        if (!round.hasPrecommitted() || !blockRules.has(Feature.DELIVERY_MARGIN) || !hasRemotePledge(round)) {
            return cutoffMillis;
        }
        return LongStream.of(getRefreshStartMillis(round), getLastRefreshMillis(round), getLatestWindowEndMillis(round))
                .filter(millis -> millis > nowMillis)
                .reduce(cutoffMillis, Math::min);
    }

    private static long getNextCutoffMillis(RoundActor round, Rules blockRules, long nowMillis) {
        long cutoffMillis = getVoteCutoffMillis(round, blockRules);
        if (cutoffMillis <= nowMillis) {
            cutoffMillis = getSharedVoteCutoffMillis(round, blockRules);
        }
        return nowMillis < cutoffMillis && cutoffMillis < round.getClosing().getGraceEndMillis()
                ? cutoffMillis
                : TimerQueue.NEVER;
    }

    /** Returns when the round aborts if it is still closing. */
    static long getExpiryMillis(RoundActor round, Rules blockRules) {
        if (!round.isCancellable() || Mutation.FINALIZED_AFTER_WINDOW.isActive()) {
            return getDecideByMillis(round);
        }
        return round.getRules().has(Feature.WINDOW_EXPIRY) || blockRules.has(Feature.DELIVERY_MARGIN)
                ? Math.min(
                        getDecideByMillis(round), round.getTerms().getWindow().getEndMillis())
                : getDecideByMillis(round);
    }

    /**
     * Returns whether the round may not precommit or finalize, because its outcome could arrive after the window. One that
     * has precommitted must finalize, and does so once all of its effects expire.
     */
    static boolean isPastDeliveryLimit(RoundActor round, Rules blockRules, long nowMillis) {
        return round.hasPrecommitted()
                ? isNearWindowEnd(round, blockRules, nowMillis) && hasRemotePledge(round)
                : blockRules.has(Feature.DELIVERY_MARGIN) && nowMillis >= getDeliveryLimitMillis(round);
    }

    /** Returns whether an effect that an outcome defers now could expire while that outcome's other effects are issued. */
    static boolean isNearActivationLimit(RoundActor round, Rules blockRules, long nowMillis) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= getDeliveryLimitMillis(round) - ACTIVATION_MARGIN_MILLIS
                && nowMillis < getLatestWindowEndMillis(round)
                && hasRemotePledge(round);
    }

    /** Returns whether a precommitted round can still finalize, but its slowest link leaves no time for an activation. */
    static boolean isRefreshPeriod(RoundActor round, Rules blockRules, long nowMillis) {
        return round.hasPrecommitted()
                && blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= getRefreshStartMillis(round)
                && nowMillis < getDeliveryLimitMillis(round);
    }

    /** Returns the last time for a Confirm whose answers are expected before the delivery limit. */
    static long getLastRefreshMillis(RoundActor round) {
        Confirmations confirmations = round.findConfirmations();
        return getDeliveryLimitMillis(round) - (confirmations == null ? 0 : confirmations.estimateConfirmMillis());
    }

    private static long getRefreshStartMillis(RoundActor round) {
        Confirmations confirmations = round.findConfirmations();
        return getLastRefreshMillis(round) - (confirmations == null ? 0 : confirmations.estimateRefreshMillis());
    }

    /** Returns whether a round that waits until {@code millis} has time left to confirm its votes and finalize. */
    static boolean canWaitUntil(RoundActor round, long millis) {
        return millis + MAX_WAIT_MARGIN_MILLIS <= Math.min(getDecideByMillis(round), getDeliveryLimitMillis(round));
    }

    /** Returns from when the round may leave out a shared pledge that has not voted, even if its grace has not elapsed. */
    static long getSharedVoteCutoffMillis(RoundActor round, Rules blockRules) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                ? subtractWaitMargin(
                        getDeliveryLimitMillis(round), round.getClosing().getGraceStartMillis())
                : TimerQueue.NEVER;
    }

    /** Returns from when the round may finalize without the missing firm votes, even if its grace has not elapsed. */
    static long getVoteCutoffMillis(RoundActor round, Rules blockRules) {
        return getCutoffMillis(round, blockRules, round.getClosing().getGraceStartMillis());
    }

    /** Requires a round that is not open. */
    static long getConfirmationTimeoutMillis(RoundActor round, Rules blockRules) {
        if (!ConfirmationRules.isAwaiting(round)) {
            return TimerQueue.NEVER;
        }
        long startMillis = getConfirmationStartMillis(round, blockRules);
        long expectedMillis =
                startMillis + Objects.requireNonNull(round.findConfirmations()).estimateConfirmMillis();
        long timeoutMillis = Math.max(expectedMillis, getCutoffMillis(round, blockRules, startMillis));
        if (round.getTerms().getCapKw() != 0
                && timeoutMillis != TimerQueue.NEVER
                && timeoutMillis >= getWaitLimitMillis(round)
                && ConfirmationRules.meetsTargetWithoutOwing(round)) {
            timeoutMillis = subtractWaitMargin(getWaitLimitMillis(round), startMillis);
        }
        return Math.min(startMillis + round.getTerms().getGraceMillis(), timeoutMillis);
    }

    /** Returns since when the awaited organizations have had time to answer. */
    static long getConfirmationStartMillis(RoundActor round, Rules blockRules) {
        long requestMillis = Objects.requireNonNull(round.findConfirmations()).getRequestMillis();
        return blockRules.has(Feature.CONFIRMATION_GRACE)
                ? Math.max(requestMillis, round.getClosing().getGraceStartMillis())
                : requestMillis;
    }

    /** Returns whether a message could reach one organization before the window's end, and another after it. */
    static boolean isNearWindowEnd(RoundActor round, Rules blockRules, long nowMillis) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= getDeliveryLimitMillis(round)
                && nowMillis < getLatestWindowEndMillis(round);
    }

    /** Returns when the window has ended by every clock that is within the delivery margin of the home's. */
    static long getLatestWindowEndMillis(RoundActor round) {
        return round.getTerms().getWindow().getEndMillis() + getDeliveryMarginMillis(round);
    }

    static boolean isGraceRunning(RoundActor round) {
        return round.getOutcome() == null
                && round.hasClosing()
                && !round.getClosing().isGraceElapsed();
    }

    /** Returns whether a timeout runs that a discontinuity would restart. */
    static boolean needsHeartbeat(RoundActor round, Rules blockRules) {
        Contingency contingency = round.findContingency();
        return isGraceRunning(round)
                || (contingency != null && !contingency.getAwaited().isEmpty())
                || (blockRules.has(Feature.CONFIRMATION_GRACE)
                        && round.hasClosing()
                        && ConfirmationRules.isAwaiting(round));
    }

    /** Returns the latest end of a wait from {@code startMillis}. Only a cap adds waits that could outlast decide_by. */
    private static long getCutoffMillis(RoundActor round, Rules blockRules, long startMillis) {
        if (!blockRules.has(Feature.DELIVERY_MARGIN) || round.getOutcome() != null) {
            return TimerQueue.NEVER;
        }
        long limitMillis = getWaitLimitMillis(round);
        Confirmations confirmations = round.getTerms().getCapKw() == 0 ? null : round.findConfirmations();
        return Math.min(
                subtractWaitMargin(limitMillis, startMillis),
                limitMillis - (confirmations == null ? 0 : confirmations.estimateRefreshMillis()));
    }

    private static long getWaitLimitMillis(RoundActor round) {
        return Math.min(
                getDeliveryLimitMillis(round),
                round.getTerms().getCapKw() == 0 ? TimerQueue.NEVER : getDecideByMillis(round));
    }

    private static long subtractWaitMargin(long limitMillis, long startMillis) {
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, MAX_WAIT_MARGIN_MILLIS);
    }

    static long getDecideByMillis(RoundActor round) {
        long decideByMillis = round.getTerms().getDecideByMillis();
        return decideByMillis == 0 ? TimerQueue.NEVER : decideByMillis;
    }

    static long getDeliveryLimitMillis(RoundActor round) {
        return round.getTerms().getWindow().getEndMillis() - getDeliveryMarginMillis(round);
    }

    /** The home issues all of its own effects in one block, so a round with no others keeps half of its time for closing. */
    private static long getDeliveryMarginMillis(RoundActor round) {
        long halfMillis = (round.getTerms().getWindow().getEndMillis() - round.getDeadlineMillis()) / 2;
        return halfMillis >= Limits.DELIVERY_MARGIN_MILLIS || hasRemotePledge(round)
                ? Limits.DELIVERY_MARGIN_MILLIS
                : halfMillis;
    }

    private static boolean hasRemotePledge(RoundActor round) {
        return round.getPledges().getOwners().stream().anyMatch(owner -> owner != round.getHomeIndex());
    }
}
