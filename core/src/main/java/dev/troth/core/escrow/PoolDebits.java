package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.owner.grant.Pool;
import dev.troth.core.pool.Profile;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolDebit;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Decides what the end of a round of rules version 6 takes from its pools. */
final class PoolDebits {
    private PoolDebits() {}

    /**
     * Checks an outcome against the pools, and returns their debits. The caller records those, and the commitments of the
     * same resources, before it checks another outcome or runs a pass: otherwise two rounds could commit the same kW.
     *
     * @param pledges every accepted pledge of this organization
     */
    static List<GrantChange> decideOutcome(
            RoundPledges round, List<OwnPledge> pledges, List<PledgeEvent.Resolved> resolutions)
            throws InvalidMessageException {
        Map<ResourceActor, PoolDebit.Builder> debits = null;
        Window window = round.getWindow();
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            PledgeEvent.Resolved resolution = resolutions.get(position);
            long kw = resolution.disposition() == DISPOSITION_STANDBY ? pledge.getKw() : resolution.committedKw();
            if (kw == 0 || !pledge.isShared()) {
                continue;
            }
            debits = debits == null ? new LinkedHashMap<>() : debits;
            ResourceActor resource = round.getResource(pledge.getResourceNumber());
            PoolDebit.Builder debit = debits.computeIfAbsent(resource, _ -> PoolDebit.newBuilder());
            long heldKw = getHeld(resource, round).getMinKw(window);
            if (debit.getKw() + kw > heldKw) {
                throw new InvalidMessageException("pledge number=" + pledge.getNumber()
                        + " is committed beyond granted_kw=" + heldKw + " of resource " + resource.getId());
            }
            debit.setKw(debit.getKw() + kw).setDeclinedKw(debit.getDeclinedKw() + (pledge.isDeclined() ? kw : 0));
        }
        if (debits == null) {
            return List.of();
        }
        List<GrantChange> changes = new ArrayList<>(debits.size());
        debits.forEach((resource, debit) -> changes.add(createChange(
                resource,
                round,
                round.getPoolKey()
                        .createEvent()
                        .setDebited(
                                debit.setStartMillis(window.getStartMillis()).setEndMillis(window.getEndMillis())))));
        return changes;
    }

    /** Consumes all that the home may have committed to an abandoned round, which includes its pending pledges. */
    static List<GrantChange> consumePools(RoundPledges round) {
        Map<ResourceActor, Long> pledgedKw = new LinkedHashMap<>();
        for (OwnPledge pledge : round.listPledges()) {
            if (pledge.isShared() && (pledge.isPending() || pledge.wasAccepted()) && !pledge.isWithdrawn()) {
                pledgedKw.merge(round.getResource(pledge.getResourceNumber()), pledge.getKw(), Long::sum);
            }
        }
        List<GrantChange> changes = new ArrayList<>();
        pledgedKw.forEach((resource, kw) -> {
            Profile consumed = getHeld(resource, round).min(Profile.of(round.getWindow(), kw));
            if (!consumed.isZero()) {
                changes.add(createChange(
                        resource, round, round.getPoolKey().createEvent().setAbandoned(consumed.toProto())));
            }
        });
        return changes;
    }

    private static Profile getHeld(ResourceActor resource, RoundPledges round) {
        Pool pool = resource.getHoldings().getPools().find(round.getPoolKey());
        return pool == null ? Profile.ZERO : pool.getHeld();
    }

    private static GrantChange createChange(ResourceActor resource, RoundPledges round, PoolChanged.Builder event) {
        return new GrantChange(
                resource,
                EscrowEvent.newBuilder()
                        .setRoundId(round.getId())
                        .setPoolChanged(event)
                        .build());
    }
}
