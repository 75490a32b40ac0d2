package dev.troth.audit.crosslog;

import dev.troth.proto.Event;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.RegistryEvent;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The leases that one owner's log has held, and the test that no meter counts toward two resources' commitments. */
final class MeterLog {
    /** A pledge that was recorded before {@code releasePosition} could use the meter during the period. */
    private record Holding(String resourceId, long startMillis, long endMillis, long releasePosition) {}

    private record RecordedPledge(String name, long position) {}

    private record OwnedHolding(OrganizationLog owner, Holding holding) {}

    private record Overlap(OwnedHolding first, OwnedHolding second) {}

    private final Map<String, List<Holding>> holdingsByMeter = new HashMap<>();
    private final Map<String, List<RecordedPledge>> pledgesByResource = new HashMap<>();
    private final Map<Long, MeterRequest> pendingLeases = new HashMap<>();
    /** Numbers the pledges and the releases in the order of the log. */
    private long position;

    /** Adds one violation for each pair of leases whose resources are committed at once, with all meters that share it. */
    static void checkMeters(List<OrganizationLog> logs, List<Violation> violations) {
        SortedMap<String, List<OwnedHolding>> holdingsByMeter = new TreeMap<>();
        for (OrganizationLog log : logs) {
            log.meters.holdingsByMeter.forEach((meterId, holdings) -> holdings.forEach(holding -> holdingsByMeter
                    .computeIfAbsent(meterId, _ -> new ArrayList<>(1))
                    .add(new OwnedHolding(log, holding))));
        }
        Map<Overlap, List<String>> meterIdsByOverlap = new LinkedHashMap<>();
        holdingsByMeter.forEach((meterId, holdings) -> listOverlaps(holdings)
                .forEach(overlap -> meterIdsByOverlap
                        .computeIfAbsent(overlap, _ -> new ArrayList<>())
                        .add(meterId)));
        meterIdsByOverlap.forEach((overlap, meterIds) -> describeDoubleCount(overlap)
                .ifPresent(description -> violations.add(new Violation(
                        Promise.NO_DOUBLE_COUNT,
                        "meter " + meterIds.getFirst()
                                + (meterIds.size() == 1 ? "" : " and " + (meterIds.size() - 1) + " more")
                                + description))));
    }

    void addEvent(Event event) {
        RegistryEvent registry = event.getOrganization().getRegistry();
        if (event.getEscrow().hasRecorded()) {
            pledgesByResource
                    .computeIfAbsent(event.getActorId(), _ -> new ArrayList<>())
                    .add(new RecordedPledge(event.getEscrow().getPledgeName(), position++));
        } else if (registry.getMetersRequested().getIsRelease()) {
            applyRelease(registry.getMetersRequested(), position++);
        } else if (registry.hasMetersRequested()) {
            pendingLeases.put(registry.getMetersRequested().getNumber(), registry.getMetersRequested());
        } else if (registry.hasMetersAnswered()) {
            MeterRequest lease =
                    pendingLeases.remove(registry.getMetersAnswered().getNumber());
            if (lease != null && !registry.getMetersAnswered().hasRefusal()) {
                Window period = lease.getPeriod();
                var holding = new Holding(
                        lease.getResource(), period.getStartMillis(), period.getEndMillis(), Long.MAX_VALUE);
                lease.getMeterIdsList().forEach(meterId -> getHoldings(meterId).add(holding));
            }
        }
    }

    /** A release has no end. */
    private void applyRelease(MeterRequest release, long releasePosition) {
        long atMillis = release.getPeriod().getStartMillis();
        for (String meterId : release.getMeterIdsList()) {
            List<Holding> holdings = getHoldings(meterId);
            for (Holding held : List.copyOf(holdings)) {
                if (held.resourceId().equals(release.getResource())
                        && held.releasePosition() == Long.MAX_VALUE
                        && held.endMillis() > atMillis) {
                    holdings.remove(held);
                    long splitMillis = Math.max(held.startMillis(), atMillis);
                    holdings.add(new Holding(held.resourceId(), splitMillis, held.endMillis(), releasePosition));
                    if (held.startMillis() < splitMillis) {
                        holdings.add(new Holding(held.resourceId(), held.startMillis(), splitMillis, Long.MAX_VALUE));
                    }
                }
            }
        }
    }

    private List<Holding> getHoldings(String meterId) {
        return holdingsByMeter.computeIfAbsent(meterId, _ -> new ArrayList<>(1));
    }

    private static List<Overlap> listOverlaps(List<OwnedHolding> holdings) {
        List<Overlap> overlaps = new ArrayList<>(0);
        for (int index = 1; index < holdings.size(); index++) {
            Holding second = holdings.get(index).holding();
            for (OwnedHolding first : holdings.subList(0, index)) {
                if (!first.holding().resourceId().equals(second.resourceId())
                        && first.holding().startMillis() < second.endMillis()
                        && second.startMillis() < first.holding().endMillis()) {
                    overlaps.add(new Overlap(first, holdings.get(index)));
                }
            }
        }
        return overlaps;
    }

    /** Sweeps both resources' commitments in the order of their starts. */
    private static Optional<String> describeDoubleCount(Overlap overlap) {
        List<Use> uses = Stream.concat(streamUses(overlap.first()), streamUses(overlap.second()))
                .sorted(Comparator.comparingLong(Use::startMillis))
                .toList();
        Map<String, Use> lastEndingByResource = new HashMap<>();
        for (Use use : uses) {
            for (Use earlier : lastEndingByResource.values()) {
                if (!earlier.resourceId().equals(use.resourceId()) && earlier.endMillis() > use.startMillis()) {
                    return Optional.of(" counts twice at " + Times.formatTime(use.startMillis()) + ": for pledge "
                            + earlier.pledgeId() + " of " + earlier.resourceId() + ", and for pledge " + use.pledgeId()
                            + " of " + use.resourceId());
                }
            }
            lastEndingByResource.merge(
                    use.resourceId(), use, (last, next) -> next.endMillis() > last.endMillis() ? next : last);
        }
        return Optional.empty();
    }

    /** The part of a commitment that lies in a holding. */
    private record Use(String resourceId, String pledgeId, long startMillis, long endMillis) {}

    private static Stream<Use> streamUses(OwnedHolding owned) {
        Holding holding = owned.holding();
        return owned.owner().meters.pledgesByResource.getOrDefault(holding.resourceId(), List.of()).stream()
                .takeWhile(recorded -> recorded.position() < holding.releasePosition())
                .<Use>mapMulti((recorded, output) -> {
                    String pledgeId = Identifiers.join(owned.owner().organizationId, recorded.name());
                    OrganizationLog.LocalPledge pledge =
                            Objects.requireNonNull(owned.owner().pledges.get(pledgeId));
                    long startMillis = Math.max(holding.startMillis(), pledge.window.getStartMillis());
                    long endMillis = Math.min(holding.endMillis(), pledge.window.getEndMillis());
                    if (pledge.resolution != null
                            && pledge.resolution.getCommittedKw() > 0
                            && startMillis < endMillis) {
                        output.accept(new Use(holding.resourceId(), pledgeId, startMillis, endMillis));
                    }
                });
    }
}
