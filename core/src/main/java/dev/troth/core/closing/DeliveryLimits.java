package dev.troth.core.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;

/** The latest times for a round's decision and messages, which follow from its terms and its owners. */
public final class DeliveryLimits {
    private DeliveryLimits() {}

    /** Returns whether a message could reach one organization before the window's end, and another after it. */
    public static boolean isNearWindowEnd(ClosingRound round, Rules blockRules, long nowMillis) {
        return blockRules.has(Feature.DELIVERY_MARGIN)
                && nowMillis >= getDeliveryLimitMillis(round)
                && nowMillis < getLatestWindowEndMillis(round);
    }

    /** Returns when the window has ended by every clock that is within the delivery margin of the home's. */
    public static long getLatestWindowEndMillis(ClosingRound round) {
        return round.getTerms().getWindow().getEndMillis() + getDeliveryMarginMillis(round);
    }

    public static long getDecideByMillis(ClosingRound round) {
        long decideByMillis = round.getTerms().getDecideByMillis();
        return decideByMillis == 0 ? TimerQueue.NEVER : decideByMillis;
    }

    public static long getDeliveryLimitMillis(ClosingRound round) {
        return round.getTerms().getWindow().getEndMillis() - getDeliveryMarginMillis(round);
    }

    /** The home issues all of its own effects in one block, so a round with no others keeps half of its time for closing. */
    private static long getDeliveryMarginMillis(ClosingRound round) {
        long halfMillis = (round.getTerms().getWindow().getEndMillis() - round.getDeadlineMillis()) / 2;
        return halfMillis >= Limits.DELIVERY_MARGIN_MILLIS || hasRemotePledge(round)
                ? Limits.DELIVERY_MARGIN_MILLIS
                : halfMillis;
    }

    public static boolean hasRemotePledge(ClosingRound round) {
        return round.getPledges().getOwners().stream().anyMatch(owner -> owner != round.getHomeIndex());
    }
}
