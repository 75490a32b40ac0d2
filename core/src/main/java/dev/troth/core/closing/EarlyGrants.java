package dev.troth.core.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.round.AcceptedPledges;
import dev.troth.core.round.EarlyEvaluation;
import dev.troth.core.round.HomeContext;
import dev.troth.core.round.PledgeSets;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundProtocol;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Requests grants and probes one round trip before the deadline, so that a round can decide in the deadline's block. */
final class EarlyGrants {
    private EarlyGrants() {}

    static @Nullable RoundEvent decideNextEvent(RoundActor round, HomeContext home) {
        AcceptedPledges pledges = round.getPledges();
        if (home.nowMillis() < EarlyEvaluation.getPlanningMillis(round)
                || pledges.getShared().isEmpty()) {
            return null;
        }
        BitSet dueOwners = PledgeSets.filter(
                pledges.getOwners(), owner -> getRequestMillis(round, owner, home) <= home.nowMillis());
        Claims claims = round.getClosingState().getClaims();
        long[] totalsKw = claims.sumPledges(pledges::isActive);
        RoundEvent.Builder event = claims.createRequests(claim -> claim.getSequence() > 0
                        || dueOwners.get(claim.ownerIndex)
                ? claim.createRequest(totalsKw[claim.index], 0, round.getTerms().getGraceMillis(), /* isEarly= */ true)
                : null);
        return event == null ? null : event.build();
    }

    static RoundProtocol.Wait beginWait(RoundActor round, HomeContext home, PeerProbes probes) {
        if (home.nowMillis() < EarlyEvaluation.getPlanningMillis(round)) {
            return new RoundProtocol.Wait(EarlyEvaluation.getPlanningMillis(round));
        }
        long untilMillis = TimerQueue.NEVER;
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            long requestMillis = getRequestMillis(round, owner, home);
            if (requestMillis > home.nowMillis()) {
                untilMillis = Math.min(untilMillis, requestMillis);
            } else if (round.getTerms().getConfirmFirmPledges()) {
                probes.requestProbeSince(round.getAudience().getOrganizationId(owner), requestMillis);
            }
        }
        return new RoundProtocol.Wait(untilMillis);
    }

    private static long getRequestMillis(RoundActor round, int ownerIndex, HomeContext home) {
        return EarlyEvaluation.isWorthAsking(round)
                ? EarlyEvaluation.getRequestMillis(round, ownerIndex, home.leads())
                : TimerQueue.NEVER;
    }
}
