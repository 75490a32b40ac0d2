package dev.troth.core.legacy;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.DeliveryLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.protocol.Mutation;
import java.util.Objects;
import java.util.stream.LongStream;

/** The times at which a round acts without a message. They derive from its state and the block's rules, and are not stored. */
public final class VoteTimers {
    /** Leaves time for the Applied that an activation needs. It is below the wait margin, so it adds no wait. */
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    /** Leaves time for one Confirm between the end of a wait and the round's expiry. */
    private static final long MAX_WAIT_MARGIN_MILLIS = 2_000;

    /** A peer's upgrade is no input of a round, so one that may be waiting for it is evaluated at this interval. */
    private static final long UPGRADE_CHECK_INTERVAL_MILLIS = 10_000;

    private VoteTimers() {}

    /** Returns when {@link RoundEvaluation} may next have an event for the round. */
    public static long getDueMillis(VotingRound round, Rules blockRules) {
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
    public static long getNextEvaluationMillis(VotingRound round, Rules blockRules, long nowMillis) {
        if (round.getOutcome() != null) {
            long endMillis = DeliveryLimits.getLatestWindowEndMillis(round);
            if (round.getSettlement().getDeferred().isEmpty() || nowMillis >= endMillis) {
                return TimerQueue.NEVER;
            }
            if (DeliveryLimits.isNearWindowEnd(round, blockRules, nowMillis)) {
                return endMillis;
            }
            return LostActivations.appliesTo(round, blockRules)
                    ? Math.min(endMillis, nowMillis + UPGRADE_CHECK_INTERVAL_MILLIS)
                    : TimerQueue.NEVER;
        }
        long cutoffMillis = getNextCutoffMillis(round, blockRules, nowMillis);
        if (!round.hasPrecommitted()
                || !blockRules.has(Feature.DELIVERY_MARGIN)
                || !DeliveryLimits.hasRemotePledge(round)) {
            return cutoffMillis;
        }
        return LongStream.of(
                        getRefreshStartMillis(round),
                        getLastRefreshMillis(round),
                        DeliveryLimits.getLatestWindowEndMillis(round))
                .filter(millis -> millis > nowMillis)
                .reduce(cutoffMillis, Math::min);
    }

    private static long getNextCutoffMillis(VotingRound round, Rules blockRules, long nowMillis) {
        long cutoffMillis = getVoteCutoffMillis(round, blockRules);
        if (cutoffMillis <= nowMillis) {
            cutoffMillis = getSharedVoteCutoffMillis(round, blockRules);
        }
        return nowMillis < cutoffMillis && cutoffMillis < round.getClosing().getGraceEndMillis()
                ? cutoffMillis
                : TimerQueue.NEVER;
    }

    /** Returns when the round aborts if it is still closing. */
    static long getExpiryMillis(VotingRound round, Rules blockRules) {
        if (!round.isCancellable() || Mutation.FINALIZED_AFTER_WINDOW.isActive()) {
            return DeliveryLimits.getDecideByMillis(round);
        }
        return round.getRules().has(Feature.WINDOW_EXPIRY) || blockRules.has(Feature.DELIVERY_MARGIN)
                ? Math.min(
                        DeliveryLimits.getDecideByMillis(round),
                        round.getTerms().getWindow().getEndMillis())
                : DeliveryLimits.getDecideByMillis(round);
    }

    /**
     * Returns whether the round may not precommit or finalize, because its outcome could arrive after the window. One that
     * has precommitted must finalize, and does so once all of its effects expire.
     */
    static boolean isPastDeliveryLimit(VotingRound round, Rules blockRules, long nowMillis) {
        return round.hasPrecommitted()
                ? DeliveryLimits.isNearWindowEnd(round, blockRules, nowMillis) && DeliveryLimits.hasRemotePledge(round)
                : blockRules.has(Feature.DELIVERY_MARGIN) && nowMillis >= DeliveryLimits.getDeliveryLimitMillis(round);
    }

    /** Returns whether an effect that an outcome defers now could expire while that outcome's other effects are issued. */
    static boolean isNearActivationLimit(VotingRound round, Rules blockRules, long nowMillis) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= DeliveryLimits.getDeliveryLimitMillis(round) - ACTIVATION_MARGIN_MILLIS
                && nowMillis < DeliveryLimits.getLatestWindowEndMillis(round)
                && DeliveryLimits.hasRemotePledge(round);
    }

    /** Returns whether a precommitted round can still finalize, but its slowest link leaves no time for an activation. */
    static boolean isRefreshPeriod(VotingRound round, Rules blockRules, long nowMillis) {
        return round.hasPrecommitted()
                && blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= getRefreshStartMillis(round)
                && nowMillis < DeliveryLimits.getDeliveryLimitMillis(round);
    }

    /** Returns the last time for a Confirm whose answers are expected before the delivery limit. */
    static long getLastRefreshMillis(VotingRound round) {
        Confirmations confirmations = round.findConfirmations();
        return DeliveryLimits.getDeliveryLimitMillis(round)
                - (confirmations == null ? 0 : confirmations.estimateConfirmMillis());
    }

    private static long getRefreshStartMillis(VotingRound round) {
        Confirmations confirmations = round.findConfirmations();
        return getLastRefreshMillis(round) - (confirmations == null ? 0 : confirmations.estimateRefreshMillis());
    }

    /** Returns whether a round that waits until {@code millis} has time left to confirm its votes and finalize. */
    static boolean canWaitUntil(VotingRound round, long millis) {
        return millis + MAX_WAIT_MARGIN_MILLIS
                <= Math.min(DeliveryLimits.getDecideByMillis(round), DeliveryLimits.getDeliveryLimitMillis(round));
    }

    /** Returns from when the round may leave out a shared pledge that has not voted, even if its grace has not elapsed. */
    static long getSharedVoteCutoffMillis(VotingRound round, Rules blockRules) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                ? subtractWaitMargin(
                        DeliveryLimits.getDeliveryLimitMillis(round),
                        round.getClosing().getGraceStartMillis())
                : TimerQueue.NEVER;
    }

    /** Returns from when the round may finalize without the missing firm votes, even if its grace has not elapsed. */
    public static long getVoteCutoffMillis(VotingRound round, Rules blockRules) {
        return getCutoffMillis(round, blockRules, round.getClosing().getGraceStartMillis());
    }

    /** Requires a round that is not open. */
    static long getConfirmationTimeoutMillis(VotingRound round, Rules blockRules) {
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
    static long getConfirmationStartMillis(VotingRound round, Rules blockRules) {
        long requestMillis = Objects.requireNonNull(round.findConfirmations()).getRequestMillis();
        return blockRules.has(Feature.CONFIRMATION_GRACE)
                ? Math.max(requestMillis, round.getClosing().getGraceStartMillis())
                : requestMillis;
    }

    static boolean isGraceRunning(VotingRound round) {
        return round.getOutcome() == null
                && round.hasClosing()
                && !round.getClosing().isGraceElapsed();
    }

    /** Returns whether a timeout runs that a discontinuity would restart. */
    public static boolean needsHeartbeat(VotingRound round, Rules blockRules) {
        return isGraceRunning(round)
                || (blockRules.has(Feature.CONFIRMATION_GRACE)
                        && round.hasClosing()
                        && ConfirmationRules.isAwaiting(round));
    }

    /** Returns the latest end of a wait from {@code startMillis}. Only a cap adds waits that could outlast decide_by. */
    private static long getCutoffMillis(VotingRound round, Rules blockRules, long startMillis) {
        if (!blockRules.has(Feature.DELIVERY_MARGIN) || round.getOutcome() != null) {
            return TimerQueue.NEVER;
        }
        long limitMillis = getWaitLimitMillis(round);
        Confirmations confirmations = round.getTerms().getCapKw() == 0 ? null : round.findConfirmations();
        return Math.min(
                subtractWaitMargin(limitMillis, startMillis),
                limitMillis - (confirmations == null ? 0 : confirmations.estimateRefreshMillis()));
    }

    private static long getWaitLimitMillis(VotingRound round) {
        return Math.min(
                DeliveryLimits.getDeliveryLimitMillis(round),
                round.getTerms().getCapKw() == 0 ? TimerQueue.NEVER : DeliveryLimits.getDecideByMillis(round));
    }

    private static long subtractWaitMargin(long limitMillis, long startMillis) {
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, MAX_WAIT_MARGIN_MILLIS);
    }
}
