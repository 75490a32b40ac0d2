package dev.troth.core.legacy;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.EarlyRequests;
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
public final class EarlyEvaluation {
    private EarlyEvaluation() {}

    /** Returns the next event, or null if the round must wait for a message or a timer. */
    static @Nullable RoundEvent decideNextEvent(VotingRound round, long nowMillis, ToIntFunction<String> leads) {
        VoteTable votes = round.findVotes();
        if (votes != null && !votes.getRecalled().isEmpty()) {
            return RoundEvaluation.releaseLocks(votes.getRecalled(), /* requeue= */ true);
        }
        if (!EarlyRequests.isWorthAsking(round) || nowMillis < EarlyRequests.getPlanningMillis(round)) {
            return null;
        }
        ClosingPledges pledges = round.getPledges();
        EarlyRequest.Builder request = EarlyRequest.newBuilder();
        BitSet asked = new BitSet();
        BitSet owners = pledges.getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            if (votes != null && votes.wasAskedEarly(owner)) {
                asked.set(owner);
            } else if (nowMillis >= EarlyRequests.getRequestMillis(round, owner, leads)) {
                asked.set(owner);
                request.addOrganizationIds(round.getOrganizationId(owner));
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
    public static long getNextMillis(VotingRound round, long nowMillis, ToIntFunction<String> leads) {
        if (!EarlyRequests.isWorthAsking(round)) {
            return TimerQueue.NEVER;
        }
        if (nowMillis < EarlyRequests.getPlanningMillis(round)) {
            return EarlyRequests.getPlanningMillis(round);
        }
        long nextMillis = TimerQueue.NEVER;
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            if (!round.wasAskedEarly(owner)) {
                nextMillis = Math.min(nextMillis, EarlyRequests.getRequestMillis(round, owner, leads));
            }
        }
        return nextMillis;
    }
}
