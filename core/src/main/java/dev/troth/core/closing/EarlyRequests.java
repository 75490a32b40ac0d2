package dev.troth.core.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.Feature;
import java.util.BitSet;
import java.util.function.ToIntFunction;

/** When a home asks each owner before a deadline. {@code leads} gives each organization's lead, in milliseconds, by its id. */
public final class EarlyRequests {
    public static final int MAX_LEAD_MILLIS = 1_000;

    /** Of a round with pooled grants whose pledges meet its target, so that its home has no backlog at the deadline. */
    public static final int LARGE_DEADLINE_LEAD_MILLIS = 3_000;

    /** A probe costs about as much as a pledge, so a round may not probe a large federation on the chance of one. */
    private static final int MAX_PROBED_AUDIENCE_SIZE = 16;

    /** A member with such a lead is probed in any audience, because a later probe would cost the round that much. */
    private static final int MIN_DISTANT_LEAD_MILLIS = 150;

    private EarlyRequests() {}

    /** The pledge that meets the target can come from any member, and too late for a probe after it. */
    public static BitSet findProbeReceivers(ClosingRound round, ToIntFunction<String> leads) {
        int audienceSize = round.getAudienceSize();
        BitSet owners = round.getPledges().getOwners();
        return round.getPledgedKw() >= round.getTargetKw()
                ? owners
                : PledgeSets.select(
                        audienceSize,
                        index -> audienceSize <= MAX_PROBED_AUDIENCE_SIZE
                                || owners.get(index)
                                || leads.applyAsInt(round.getOrganizationId(index)) >= MIN_DISTANT_LEAD_MILLIS);
    }

    /** Returns when to evaluate because the pledge at {@code index} was just accepted. It takes constant time. */
    public static long getMillisAfterAcceptance(
            ClosingRound round, int index, long previousPledgedKw, long nowMillis, ToIntFunction<String> leads) {
        if (!isWorthAsking(round)) {
            return TimerQueue.NEVER;
        }
        boolean reachesTarget = previousPledgedKw < round.getTargetKw() && round.getPledgedKw() >= round.getTargetKw();
        if (reachesTarget || index == 0 || nowMillis < getPlanningMillis(round)) {
            return Math.max(nowMillis, getPlanningMillis(round));
        }
        int owner = round.getPledges().getOwnerIndex(index);
        if (!round.wasAskedEarly(owner)) {
            return Math.max(nowMillis, getRequestMillis(round, owner, leads));
        }
        return round.getPledges().isShared(index) ? nowMillis : TimerQueue.NEVER;
    }

    /** With votes, a round that misses its target aborts at the deadline without asking anyone, so it takes no lock. */
    public static boolean isWorthAsking(ClosingRound round) {
        return round.getRules().has(Feature.GRANT_CLOSING)
                || (round.getRules().has(Feature.EARLY_REQUESTS) && round.getPledgedKw() >= round.getTargetKw());
    }

    /** Leads are read only from this time on, because a round can stay open for hours. */
    public static long getPlanningMillis(ClosingRound round) {
        return round.getDeadlineMillis() - MAX_LEAD_MILLIS;
    }

    /** Returns whether the planning time has come, or the longer lead of a large deadline. */
    static boolean isPlanning(ClosingRound round, HomeContext home) {
        return home.nowMillis() >= round.getPlanningMillis()
                || home.nowMillis() >= getRequestMillis(round, round.getHomeIndex(), home.leads());
    }

    /** The home's own votes arrive within the deadline's block. */
    public static long getRequestMillis(ClosingRound round, int ownerIndex, ToIntFunction<String> leads) {
        int leadMillis = !round.getRules().has(Feature.GRANT_CLOSING) && ownerIndex == round.getHomeIndex()
                ? 0
                : leads.applyAsInt(round.getOrganizationId(ownerIndex));
        return leadMillis == 0 ? TimerQueue.NEVER : round.getDeadlineMillis() - leadMillis;
    }
}
