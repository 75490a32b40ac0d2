package dev.troth.checker;

import static dev.troth.checker.Check.METERS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.troth.proto.Disposition;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Follows the leases of one organization's resources, and those that it grants as the registrar. */
final class MeterModel {
    /** A pledge that its round may still commit, or has committed. */
    private record Use(String resourceId, Range<Long> window) {}

    private final OrganizationModel owner;
    private final RegistryModel registry;
    private final Violations violations;

    /** By meter, and then by resource. */
    private final Map<String, Map<String, RangeSet<Long>>> heldPeriods = new HashMap<>();

    private final Map<String, Set<String>> meterIdsByResource = new HashMap<>();
    private final Map<Long, MeterRequest> pendingRequests = new HashMap<>();
    /** By name: the pledges of resources with meters that are not known to be released. */
    private final Map<String, Use> usesByName = new HashMap<>();

    private final Map<String, Map<String, RangeSet<Long>>> grantedPeriods = new HashMap<>();
    private final Map<String, Deque<MeterRequest>> queuesByOwner = new HashMap<>();

    MeterModel(OrganizationModel owner, RegistryModel registry, Violations violations) {
        this.owner = owner;
        this.registry = registry;
        this.violations = violations;
    }

    /** In a consistent cut, whatever an owner holds is granted to it, and a grant excludes every other resource. */
    static void compareOwners(Map<String, OrganizationModel> models, Violations violations) {
        for (OrganizationModel model : models.values()) {
            OrganizationModel registrar = models.get(model.registry.getRegistrarId());
            if (registrar != null) {
                model.meters.heldPeriods.forEach((meterId, byResource) -> byResource.forEach((resourceId, held) -> {
                    if (!getPeriods(registrar.meters.grantedPeriods, meterId, resourceId)
                            .enclosesAll(held)) {
                        violations.add(
                                METERS, "%s holds meter %s beyond what the registrar grants", resourceId, meterId);
                    }
                }));
            }
        }
    }

    void applyEvent(Event event) {
        if (event.getOrganization().hasRegistry()) {
            applyRegistryEvent(event.getOrganization().getRegistry());
        } else if (event.getEscrow().hasRecorded()) {
            checkPledge(event.getActorId(), event.getEscrow());
        } else if (!usesByName.isEmpty() && event.hasEscrow() && releasesPledge(event.getEscrow())) {
            usesByName.remove(event.getEscrow().getPledgeName());
        }
    }

    /** It errs toward a release, so the check of a meter's release reports nothing that is allowed. */
    private static boolean releasesPledge(EscrowEvent event) {
        return event.getAnswered().hasRefusal()
                || event.hasWithdrawAnswered()
                || event.hasAbandoned()
                || event.hasEffectResponded()
                || (event.hasResolved()
                        && event.getResolved().getCommittedKw() == 0
                        && event.getResolved().getDisposition() != Disposition.DISPOSITION_STANDBY);
    }

    private void checkPledge(String resourceId, EscrowEvent event) {
        Participation round = owner.participations.get(event.getRoundId());
        Set<String> meterIds = meterIdsByResource.get(resourceId);
        if (round == null
                || (meterIds == null
                        && !registry.requiresMeters(Identifiers.getOrganizationId(event.getRoundId()), round.terms))) {
            return;
        }
        PledgeTerms terms = event.getRecorded().getTerms();
        Range<Long> window = toRange(terms.hasWindow() ? terms.getWindow() : round.terms.getWindow());
        RangeSet<Long> covered = TreeRangeSet.create();
        Objects.requireNonNullElse(meterIds, Set.<String>of())
                .forEach(meterId -> covered.addAll(getPeriods(heldPeriods, meterId, resourceId)));
        if (!covered.encloses(window)) {
            violations.add(METERS, "pledge %s is outside the leases of %s", event.getPledgeName(), resourceId);
        }
        if (!terms.getReplaces().isEmpty()) {
            usesByName.remove(Identifiers.getName(terms.getReplaces()));
        }
        usesByName.put(event.getPledgeName(), new Use(resourceId, window));
    }

    private void applyRegistryEvent(RegistryEvent event) {
        switch (event.getKindCase()) {
            case METERS_REQUESTED -> {
                MeterRequest request = event.getMetersRequested();
                pendingRequests.put(request.getNumber(), request);
                if (request.getIsRelease()) {
                    checkRelease(request);
                    applyRequest(heldPeriods, request);
                }
            }
            case METERS_ANSWERED -> {
                MeterRequest request =
                        pendingRequests.remove(event.getMetersAnswered().getNumber());
                if (request == null) {
                    violations.add(METERS, "%s took an answer without a request", owner.id);
                } else if (!request.getIsRelease() && !event.getMetersAnswered().hasRefusal()) {
                    applyRequest(heldPeriods, request);
                    meterIdsByResource
                            .computeIfAbsent(request.getResource(), _ -> new HashSet<>())
                            .addAll(request.getMeterIdsList());
                }
            }
            case METERS_QUEUED -> getQueue(event.getOrganizationId()).addLast(event.getMetersQueued());
            case METERS_DECIDED -> {
                MeterRequest request = getQueue(event.getOrganizationId()).pollFirst();
                if (request == null
                        || request.getNumber() != event.getMetersDecided().getNumber()) {
                    violations.add(
                            METERS, "%s decided a request of %s out of order", owner.id, event.getOrganizationId());
                } else if (!event.getMetersDecided().hasRefusal()) {
                    checkGrant(request);
                    applyRequest(grantedPeriods, request);
                }
            }
            default -> {}
        }
    }

    private void checkRelease(MeterRequest release) {
        usesByName.forEach((name, use) -> {
            if (use.resourceId().equals(release.getResource())
                    && use.window().upperEndpoint() > release.getPeriod().getStartMillis()) {
                violations.add(METERS, "%s released a meter that pledge %s uses", use.resourceId(), name);
            }
        });
        // The registrar would grant the lease and then free it, and the owner would apply them in the other order.
        for (MeterRequest pending : pendingRequests.values()) {
            if (!pending.getIsRelease()
                    && pending.getResource().equals(release.getResource())
                    && !Collections.disjoint(Set.copyOf(pending.getMeterIdsList()), release.getMeterIdsList())) {
                violations.add(METERS, "%s released a meter whose lease was pending", release.getResource());
            }
        }
    }

    private void checkGrant(MeterRequest request) {
        for (String meterId : request.getIsRelease() ? List.<String>of() : request.getMeterIdsList()) {
            grantedPeriods.getOrDefault(meterId, Map.of()).forEach((holderId, periods) -> {
                long endMillis = registry.getLeaseEndMillis(Identifiers.getOrganizationId(holderId));
                if (!holderId.equals(request.getResource())
                        && periods.subRangeSet(Range.lessThan(endMillis)).intersects(toRange(request.getPeriod()))) {
                    violations.add(METERS, "meter %s is leased to %s and %s", meterId, holderId, request.getResource());
                }
            });
        }
    }

    private Deque<MeterRequest> getQueue(String ownerId) {
        return queuesByOwner.computeIfAbsent(ownerId, _ -> new ArrayDeque<>());
    }

    private static void applyRequest(Map<String, Map<String, RangeSet<Long>>> periods, MeterRequest request) {
        for (String meterId : request.getMeterIdsList()) {
            RangeSet<Long> leased = getPeriods(periods, meterId, request.getResource());
            if (request.getIsRelease()) {
                leased.remove(toRange(request.getPeriod()));
            } else {
                leased.add(toRange(request.getPeriod()));
            }
        }
    }

    private static RangeSet<Long> getPeriods(
            Map<String, Map<String, RangeSet<Long>>> periods, String meterId, String resourceId) {
        return periods.computeIfAbsent(meterId, _ -> new HashMap<>())
                .computeIfAbsent(resourceId, _ -> TreeRangeSet.create());
    }

    private static Range<Long> toRange(Window window) {
        return Range.closedOpen(window.getStartMillis(), window.getEndMillis());
    }
}
