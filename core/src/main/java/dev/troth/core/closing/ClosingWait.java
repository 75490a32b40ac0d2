package dev.troth.core.closing;

import static dev.troth.core.probe.ProbeRefresher.NOT_AWAITED;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.probe.PeerProbes;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Requests the probes of a closing round that has no event, and finds what can give it one. */
public final class ClosingWait {
    /** All rounds probe at its multiples, so they share probes. The blocks at these times keep the running clock counting. */
    private static final long PROBE_INTERVAL_MILLIS = 500;

    private ClosingWait() {}

    public static Wait beginWait(ClosingRound round, HomeContext home, PeerProbes probes) {
        ClosingState state = round.getClosingState();
        boolean needsFreshness = round.getTerms().getConfirmFirmPledges();
        BitSet awaited = PledgeSets.filter(
                round.getPledges().getOwners(), owner -> probes.isOverdue(round.getOrganizationId(owner)));
        if (state.isParked()) {
            return new Wait(
                    ClosingTimes.getExpiryMillis(round),
                    Mutation.PARKED_ROUND_NOT_WOKEN.isActive() ? new BitSet(0) : awaited);
        }
        long intervalStartMillis = home.nowMillis() - home.nowMillis() % PROBE_INTERVAL_MILLIS;
        long untilMillis = Math.min(intervalStartMillis + PROBE_INTERVAL_MILLIS, ClosingTimes.getLimitMillis(round));
        if (!state.isGraceElapsed()) {
            untilMillis = Math.min(untilMillis, ClosingTimes.getGraceEndMillis(round, home));
        }
        if (state.hasYielded() && home.nowMillis() < Yields.getEndMillis(round)) {
            untilMillis = Math.min(untilMillis, Yields.getEndMillis(round));
        }
        if (state.isPooled()) {
            for (long endMillis :
                    new long[] {PriorityTimes.getWaitEndMillis(round), PriorityTimes.getBackoffEndMillis(round)}) {
                untilMillis = endMillis > home.nowMillis() ? Math.min(untilMillis, endMillis) : untilMillis;
            }
        }
        boolean awaitsAnswers = state.getReadyMillis() != ClosingState.NOT_READY
                || round.getTerms().getCapKw() != 0;
        long stepMillis = Math.max(state.getAttemptStartMillis(), state.getReadyMillis());
        for (long cutoffMillis : new long[] {
            ClosingTimes.getCutoffMillis(round, stepMillis), ClosingTimes.getStalenessCutoffMillis(round, home)
        }) {
            if (cutoffMillis > home.nowMillis()) {
                untilMillis = Math.min(untilMillis, cutoffMillis);
            }
        }
        // A probe that accompanies the last request is fresh when that request's report makes the round ready.
        long probeMillis = Math.max(intervalStartMillis, state.getRequestMillis());
        BitSet waiting = state.findWaitingOwners();
        BitSet owners = needsFreshness ? round.getPledges().getOwners() : waiting;
        List<String> peerIds = new ArrayList<>(owners.cardinality());
        long[] awaitedSinceMillis = new long[owners.cardinality()];
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            String ownerId = round.getOrganizationId(owner);
            if (ownerId.equals(probes.getHomeId())) {
                continue;
            }
            boolean isStale = needsFreshness && !probes.isFresh(ownerId, state.subtractBacklog(stepMillis));
            long sinceMillis = isStale ? Math.max(probeMillis, stepMillis) : probeMillis;
            probes.requestProbeSince(ownerId, Mutation.NO_PROBE_WHEN_CLOSING.isActive() ? 1 : sinceMillis);
            if (isStale && awaitsAnswers && !awaited.get(owner)) {
                awaited.set(owner);
                untilMillis = Math.min(untilMillis, probes.getOverdueMillis(ownerId));
            }
            awaitedSinceMillis[peerIds.size()] = Math.max(
                    isStale ? stepMillis : NOT_AWAITED, waiting.get(owner) ? state.getRequestMillis() : NOT_AWAITED);
            peerIds.add(ownerId);
        }
        if (needsFreshness) {
            // The other owners stay fresh while one owes a report, or the answer that makes it fresh.
            probes.getRefresher().refreshUntilAnswers(peerIds, awaitedSinceMillis);
        }
        return new Wait(untilMillis, awaited);
    }
}
