package dev.troth.core.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.probe.PeerProbes;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Requests grants and probes one round trip before the deadline, so that a round can decide in the deadline's block. */
public final class EarlyGrants {
    private EarlyGrants() {}

    public static @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home) {
        ClosingPledges pledges = round.getPledges();
        if (home.nowMillis() < round.getPlanningMillis() || pledges.getShared().isEmpty()) {
            return null;
        }
        BitSet dueOwners = PledgeSets.filter(
                pledges.getOwners(), owner -> round.getEarlyRequestMillis(owner, home.leads()) <= home.nowMillis());
        Claims claims = round.getClosingState().getClaims();
        long[] totalsKw = claims.sumPledges(pledges::isActive);
        RoundEvent.Builder event = claims.createRequests(claim -> claim.getSequence() > 0
                        || dueOwners.get(claim.ownerIndex)
                ? claim.createRequest(totalsKw[claim.index], 0, round.getTerms().getGraceMillis(), /* isEarly= */ true)
                : null);
        return event == null ? null : event.build();
    }

    public static Wait beginWait(ClosingRound round, HomeContext home, PeerProbes probes) {
        if (!EarlyRequests.isPlanning(round, home)) {
            return new Wait(round.getPlanningMillis());
        }
        long untilMillis = TimerQueue.NEVER;
        BitSet owners = round.findEarlyProbeReceivers(home.leads());
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            long requestMillis = round.getEarlyRequestMillis(owner, home.leads());
            if (requestMillis > home.nowMillis()) {
                untilMillis = Math.min(untilMillis, requestMillis);
            } else if (round.getTerms().getConfirmFirmPledges()) {
                probes.requestProbeSince(round.getOrganizationId(owner), requestMillis);
            }
        }
        return new Wait(untilMillis);
    }
}
