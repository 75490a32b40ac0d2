package dev.troth.core.machine;

import static dev.troth.core.machine.Promises.filter;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.proto.AbortReason.ABORT_REASON_CANCELLED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds from a workload's outages and the owners' pledges when a round must have finalized. It reads no grant, report or
 * probe, so it also fails if both sides agree on a wrong one.
 */
final class LivenessOracle {
    private static final long STEP_MILLIS = 250;

    /** An upper bound of what one pledge takes from a resource: {@code pledgedKw} until it is resolved, then {@code keptKw}. */
    private static final class PledgeLoad {
        String resourceId;
        boolean isInClaim;
        long pledgedKw;
        long keptKw;
        long resolvedMillis = Long.MAX_VALUE;
        boolean isDeclined;
        Window window;
    }

    private final ClosingWorkload workload;
    private final String roundId;
    private final String homeId;
    private final RoundTerms terms;
    private final RoundDecided decided;
    private final WitnessSearch search;
    private final Map<String, PledgeLoad> loadsByPledge = new HashMap<>();
    private final BitSet accepted = new BitSet();
    private final BitSet active;
    private final long limitMillis;

    LivenessOracle(ClosingWorkload workload, String roundId) {
        this.workload = workload;
        this.roundId = roundId;
        homeId = Identifiers.getOrganizationId(roundId);
        terms = getRoundTerms(roundId);
        List<Event> events = workload.federation.getOwner(roundId).listRoundEvents(roundId);
        decided = filter(events, event -> event.getRound().hasDecided())
                .getFirst()
                .getRound()
                .getDecided();
        search = new WitnessSearch(events);
        workload.federation
                .getOrganizations()
                .forEach(owner -> owner.events.forEach(event -> applyEvent(owner.id, event)));
        accepted.set(0, search.pledges.size());
        active = WitnessSearch.filterSet(
                accepted,
                index -> !EnumSet.of(DISPOSITION_WITHDRAWN, DISPOSITION_DECLINED)
                                .contains(decided.getDispositions().getDispositions(index))
                        && !loadsByPledge.get(search.pledges.get(index).id()).isDeclined);
        limitMillis = Math.min(
                terms.getWindow().getEndMillis() - ClosingOracle.DELIVERY_MARGIN_MILLIS,
                terms.getDecideByMillis() == 0 ? Long.MAX_VALUE : terms.getDecideByMillis());
    }

    /** Returns whether the round had to be decided by some time. */
    boolean checkFinalization() {
        boolean isBounded = false;
        for (long roundTripMillis :
                active.stream().mapToLong(this::getRoundTripMillis).distinct().toArray()) {
            long boundMillis = terms.getGraceMillis() + 6 * roundTripMillis + 1_000;
            for (long startMillis = terms.getDeadlineMillis();
                    startMillis + boundMillis < limitMillis;
                    startMillis += STEP_MILLIS) {
                isBounded |= checkInterval(startMillis, startMillis + boundMillis, roundTripMillis);
            }
        }
        return isBounded;
    }

    private boolean checkInterval(long startMillis, long endMillis, long roundTripMillis) {
        BitSet reachable = WitnessSearch.filterSet(
                accepted,
                index -> getRoundTripMillis(index) <= roundTripMillis
                        && isRunning(homeId, startMillis - roundTripMillis, endMillis)
                        && isRunning(search.getOwnerId(index), startMillis - roundTripMillis, endMillis));
        if (terms.getCapKw() != 0 && !reachable.equals(accepted) && endMillis < limitMillis) {
            // For its merit order, a capped round may also wait for the other owners.
            return checkInterval(startMillis, limitMillis, roundTripMillis);
        }
        reachable.and(active);
        Optional<BitSet> witness =
                search.findWitness(reachable, resourceId -> getFreeKw(resourceId, startMillis - roundTripMillis));
        if (witness.isEmpty()) {
            return false;
        }
        assertThat(decided.getSummary())
                .as(
                        "TIMELY_FINALIZATION of %s with the witness %s from %d to %d ms after the deadline",
                        roundId,
                        witness.get(),
                        startMillis - terms.getDeadlineMillis(),
                        endMillis - terms.getDeadlineMillis())
                .matches(summary -> summary.getDecidedAtMillis() <= endMillis, "is decided in time")
                .matches(
                        summary -> summary.getStatus() == ROUND_STATUS_FINALIZED
                                || summary.getAbortReason() == ABORT_REASON_CANCELLED
                                || summary.getDecidedAtMillis() < startMillis,
                        "is finalized");
        return decided.getSummary().getDecidedAtMillis() >= startMillis;
    }

    private boolean isRunning(String organizationId, long startMillis, long endMillis) {
        return workload.outages.stream()
                .noneMatch(outage -> outage.organizationId().equals(organizationId)
                        && outage.startMillis() <= endMillis
                        && outage.endMillis() >= startMillis);
    }

    /** Returns a lower bound of what the round's claim can have from {@code timeMillis} on. */
    private long getFreeKw(String resourceId, long timeMillis) {
        ResourceTerms resource = workload.resources.get(resourceId);
        long freeKw = resource.getCapacityKw();
        // A budget of the workload covers every window.
        long freeKwMillis = resource.getEnergyBudgetsCount() == 0
                ? Long.MAX_VALUE
                : resource.getEnergyBudgets(0).getEnergyKwh() * HOUR;
        for (PledgeLoad load : loadsByPledge.values()) {
            if (load.resourceId.equals(resourceId) && (!load.isInClaim || load.isDeclined)) {
                long kw = load.isDeclined || load.resolvedMillis >= timeMillis ? load.pledgedKw : load.keptKw;
                freeKw -= Promises.getOverlapMillis(load.window, terms.getWindow()) > 0 ? kw : 0;
                freeKwMillis -= kw * (load.window.getEndMillis() - load.window.getStartMillis());
            }
        }
        return Math.min(
                freeKw,
                freeKwMillis
                        / (terms.getWindow().getEndMillis() - terms.getWindow().getStartMillis()));
    }

    private void applyEvent(String ownerId, Event event) {
        EscrowEvent escrow = event.getEscrow();
        String pledgeId = ownerId + ":" + escrow.getPledgeName();
        PledgeLoad load = loadsByPledge.getOrDefault(pledgeId, new PledgeLoad());
        if (escrow.hasRecorded()) {
            load.resourceId = event.getActorId();
            load.isInClaim = escrow.getRoundId().equals(roundId)
                    && escrow.getRecorded().getTerms().getEscrow() == ESCROW_SHARED;
            load.pledgedKw = escrow.getRecorded().getTerms().getKw();
            load.window = getRoundTerms(escrow.getRoundId()).getWindow();
            loadsByPledge.put(pledgeId, load);
        } else if (escrow.hasResolved()) {
            load.resolvedMillis = event.getTimeMillis();
            load.keptKw = escrow.getResolved().getCommittedKw();
        }
        load.isDeclined |= escrow.getEffectResponded().getResponse() == EFFECT_RESPONSE_DECLINED;
    }

    private long getRoundTripMillis(int pledgeIndex) {
        return workload.getMaxRoundTripMillis(homeId, search.getOwnerId(pledgeIndex));
    }

    private RoundTerms getRoundTerms(String id) {
        return workload.federation
                .getOwner(id)
                .listRoundEvents(id)
                .getFirst()
                .getRound()
                .getOpened()
                .getTerms();
    }
}
