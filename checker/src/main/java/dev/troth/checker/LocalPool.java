package dev.troth.checker;

import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** One home's pool on one resource for one deadline, as the owner's log shows it. */
final class LocalPool {
    record Key(String homeId, long deadlineMillis) {}

    final Key key;
    final ResourceModel resource;

    PowerCurve requested = PowerCurve.ZERO;
    PowerCurve granted = PowerCurve.ZERO;
    PowerCurve released = PowerCurve.ZERO;
    PowerCurve committed = PowerCurve.ZERO;

    /** Granted and then declined. Only this pool can use it. */
    PowerCurve declined = PowerCurve.ZERO;

    /** Declined, and usable by no pool. */
    PowerCurve forfeited = PowerCurve.ZERO;

    /** What its abandoned rounds have consumed. */
    PowerCurve abandoned = PowerCurve.ZERO;

    boolean isComplete;

    /** What the home has committed to each abandoned round. */
    private final Map<LocalClaim, Long> chargedKwByClaim = new HashMap<>();

    LocalPool(Key key, ResourceModel resource) {
        this.key = key;
        this.resource = resource;
    }

    PowerCurve getHeld() {
        return granted.subtract(released).subtract(committed);
    }

    PowerCurve getUsable() {
        return getHeld().max(declined);
    }

    PowerCurve getOccupied() {
        return getUsable().add(forfeited);
    }

    PowerCurve getUnreleasable() {
        return declined.add(forfeited);
    }

    /** Returns what it holds or waits for. */
    PowerCurve getDemanded() {
        return requested.subtract(released).subtract(committed).add(forfeited).max(getOccupied());
    }

    /** Returns whether {@link #abandoned}, which belongs to no single round, covers all of the charged rounds together. */
    boolean tryChargeAbandoned(LocalClaim claim, long kw) {
        chargedKwByClaim.put(claim, kw);
        return !chargedKwByClaim.entrySet().stream()
                .map(charge -> PowerCurve.of(charge.getKey().window, charge.getValue()))
                .reduce(abandoned, PowerCurve::subtract)
                .hasNegativeValue();
    }

    Stream<LocalClaim> streamClaims() {
        return resource.claims.values().stream()
                .filter(claim -> claim.deadlineMillis == key.deadlineMillis()
                        && Identifiers.getOrganizationId(claim.roundId).equals(key.homeId()));
    }

    /** Returns the declined kW that no live pledge can use. They do not prevent a lower capacity. */
    PowerCurve getUnusable() {
        if (declined.isZero()) {
            return forfeited;
        }
        PowerCurve live = streamClaims()
                .filter(claim -> claim.pledges.stream().noneMatch(LocalPledge::isResolved))
                .map(claim ->
                        PowerCurve.of(claim.window, claim.summarizeLiveKw().getSum()))
                .reduce(PowerCurve.ZERO, PowerCurve::add);
        return getUsable().subtract(live.min(getHeld())).min(declined).add(forfeited);
    }

    @Override
    public String toString() {
        return "the pool of " + key.homeId() + " for deadline " + key.deadlineMillis() + " on " + resource.id;
    }
}
