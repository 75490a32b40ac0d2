package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.Feature;
import dev.troth.proto.EarlyRequest;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the events of a round before its deadline. The home asks each participant one round trip early, so that it can
 * decide in the deadline's own block. Until then it only records votes and releases recalled locks.
 *
 * <p>Each method takes the lead of every organization, in milliseconds, by its id.
 */
final class EarlyEvaluation {
    /** A probe costs about as much as a pledge, so a round may not probe a large federation on the chance of one. */
    private static final int MAX_PROBED_AUDIENCE_SIZE = 16;

    /** A member with such a lead is probed in any audience, because a later probe would cost the round that much. */
    private static final int MIN_DISTANT_LEAD_MILLIS = 150;

    private EarlyEvaluation() {}

    /** The pledge that meets the target can come from any member, and too late for a probe after it. */
    static BitSet findProbeReceivers(RoundActor round, ToIntFunction<String> leads) {
        int audienceSize = round.getAudience().size();
        BitSet owners = round.getPledges().getOwners();
        return round.getPledgedKw() >= round.getTargetKw()
                ? owners
                : PledgeSets.select(
                        audienceSize,
                        index -> audienceSize <= MAX_PROBED_AUDIENCE_SIZE
                                || owners.get(index)
                                || leads.applyAsInt(round.getOrganizationId(index)) >= MIN_DISTANT_LEAD_MILLIS);
    }

    /** Returns the next event, or null if the round must wait for a message or a timer. */
    static @Nullable RoundEvent decideNextEvent(RoundActor round, long nowMillis, ToIntFunction<String> leads) {
        VoteTable votes = round.findVotes();
        if (votes != null && !votes.getRecalled().isEmpty()) {
            return RoundEvaluation.releaseLocks(votes.getRecalled(), /* requeue= */ true);
        }
        if (!isWorthAsking(round) || nowMillis < getPlanningMillis(round)) {
            return null;
        }
        AcceptedPledges pledges = round.getPledges();
        EarlyRequest.Builder request = EarlyRequest.newBuilder();
        BitSet asked = new BitSet();
        BitSet owners = pledges.getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            if (votes != null && votes.wasAskedEarly(owner)) {
                asked.set(owner);
            } else if (nowMillis >= getRequestMillis(round, owner, leads)) {
                asked.set(owner);
                request.addOrganizationIds(round.getAudience().getOrganizationId(owner));
            }
        }
        BitSet shared = votes == null
                ? pledges.getShared()
                : PledgeSets.subtract(pledges.getShared(), PledgeSets.unite(votes.getOutstanding(), votes.getReady()));
        for (int index = shared.nextSetBit(0); index >= 0 && !asked.isEmpty(); index = shared.nextSetBit(index + 1)) {
            if (asked.get(pledges.getOwnerIndex(index))
                    && pledges.isActive(index)
                    && (votes == null || votes.isIdle(index))) {
                request.addNumbers(index + 1);
            }
        }
        return request.getOrganizationIdsCount() + request.getNumbersCount() == 0
                ? null
                : RoundEvent.newBuilder().setAskedEarly(request).build();
    }

    /** Returns when to evaluate again, given that {@link #decideNextEvent} has no event now. */
    static long getNextMillis(RoundActor round, long nowMillis, ToIntFunction<String> leads) {
        if (!isWorthAsking(round)) {
            return TimerQueue.NEVER;
        }
        if (nowMillis < getPlanningMillis(round)) {
            return getPlanningMillis(round);
        }
        long nextMillis = TimerQueue.NEVER;
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            if (!wasAsked(round, owner)) {
                nextMillis = Math.min(nextMillis, getRequestMillis(round, owner, leads));
            }
        }
        return nextMillis;
    }

    /** Returns when to evaluate because the pledge at {@code index} was just accepted. It takes constant time. */
    static long getMillisAfterAcceptance(
            RoundActor round, int index, long previousPledgedKw, long nowMillis, ToIntFunction<String> leads) {
        if (!isWorthAsking(round)) {
            return TimerQueue.NEVER;
        }
        boolean reachesTarget = previousPledgedKw < round.getTargetKw() && round.getPledgedKw() >= round.getTargetKw();
        if (reachesTarget || index == 0 || nowMillis < getPlanningMillis(round)) {
            return Math.max(nowMillis, getPlanningMillis(round));
        }
        int owner = round.getPledges().getOwnerIndex(index);
        if (!wasAsked(round, owner)) {
            return Math.max(nowMillis, getRequestMillis(round, owner, leads));
        }
        return round.getPledges().isShared(index) ? nowMillis : TimerQueue.NEVER;
    }

    /** With votes, a round that misses its target aborts at the deadline without asking anyone, so it takes no lock. */
    static boolean isWorthAsking(RoundActor round) {
        return round.getRules().has(Feature.GRANT_CLOSING)
                || (round.getRules().has(Feature.EARLY_REQUESTS) && round.getPledgedKw() >= round.getTargetKw());
    }

    /** Leads are read only from this time on, because a round can stay open for hours. */
    static long getPlanningMillis(RoundActor round) {
        return round.getDeadlineMillis() - RoundTrips.MAX_LEAD_MILLIS;
    }

    private static boolean wasAsked(RoundActor round, int ownerIndex) {
        VoteTable votes = round.findVotes();
        return votes != null && votes.wasAskedEarly(ownerIndex);
    }

    /** The home's own votes arrive within the deadline's block. */
    static long getRequestMillis(RoundActor round, int ownerIndex, ToIntFunction<String> leads) {
        int leadMillis = !round.getRules().has(Feature.GRANT_CLOSING) && ownerIndex == round.getHomeIndex()
                ? 0
                : leads.applyAsInt(round.getAudience().getOrganizationId(ownerIndex));
        return leadMillis == 0 ? TimerQueue.NEVER : round.getDeadlineMillis() - leadMillis;
    }
}
