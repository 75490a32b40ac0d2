package dev.troth.core.registry;

import dev.troth.core.validation.Limits;
import dev.troth.proto.Meter;
import dev.troth.proto.MeterLease;
import dev.troth.proto.MeterRequest;
import dev.troth.proto.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Arithmetic on the leases of one meter, which are ascending and disjoint. */
final class Leases {
    /** A lease may start this long ago. Leases that ended earlier are pruned. */
    static final long RETENTION_MILLIS = Duration.ofDays(31).toMillis();

    private Leases() {}

    static Window createPeriod(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    /** Returns the parts of {@code period} that the leases of {@code meter} cover. */
    static List<Window> listLeasedParts(Meter meter, Window period) {
        List<Window> parts = new ArrayList<>(1);
        for (MeterLease lease : meter.getLeasesList()) {
            long startMillis = Math.max(lease.getPeriod().getStartMillis(), period.getStartMillis());
            long endMillis = Math.min(lease.getPeriod().getEndMillis(), period.getEndMillis());
            if (startMillis < endMillis) {
                parts.add(createPeriod(startMillis, endMillis));
            }
        }
        return parts;
    }

    /**
     * Returns {@code meter} after {@code request}. A lease replaces whatever covered its period, and a release removes only
     * the requesting resource's part.
     */
    static Meter applyRequest(Meter meter, MeterRequest request, long nowMillis) {
        long startMillis = request.getPeriod().getStartMillis();
        long endMillis = request.getPeriod().getEndMillis();
        List<MeterLease> leases = new ArrayList<>();
        for (MeterLease lease : meter.getLeasesList()) {
            Window period = lease.getPeriod();
            if (request.getIsRelease() && !lease.getResource().equals(request.getResource())) {
                leases.add(lease);
            } else {
                addLease(
                        leases,
                        lease.getResource(),
                        period.getStartMillis(),
                        Math.min(period.getEndMillis(), startMillis));
                addLease(
                        leases,
                        lease.getResource(),
                        Math.max(period.getStartMillis(), endMillis),
                        period.getEndMillis());
            }
        }
        if (!request.getIsRelease()) {
            leases.add(MeterLease.newBuilder()
                    .setResource(request.getResource())
                    .setPeriod(request.getPeriod())
                    .build());
        }
        leases.sort(Comparator.comparingLong(lease -> lease.getPeriod().getStartMillis()));
        Meter.Builder result = Meter.newBuilder().setPrunedUntilMillis(meter.getPrunedUntilMillis());
        for (MeterLease lease : mergeAdjacent(leases)) {
            if (lease.getPeriod().getEndMillis() < nowMillis - RETENTION_MILLIS) {
                result.setPrunedUntilMillis(Math.max(
                        result.getPrunedUntilMillis(), lease.getPeriod().getEndMillis()));
            } else {
                result.addLeases(lease);
            }
        }
        return result.build();
    }

    static String formatPeriod(Window period) {
        return "from " + Instant.ofEpochMilli(period.getStartMillis())
                + (period.getEndMillis() == Limits.MAX_TIME_MILLIS
                        ? " on"
                        : " until " + Instant.ofEpochMilli(period.getEndMillis()));
    }

    private static List<MeterLease> mergeAdjacent(List<MeterLease> leases) {
        List<MeterLease> merged = new ArrayList<>(leases.size());
        for (MeterLease lease : leases) {
            if (!merged.isEmpty()
                    && merged.getLast().getResource().equals(lease.getResource())
                    && merged.getLast().getPeriod().getEndMillis()
                            == lease.getPeriod().getStartMillis()) {
                long startMillis = merged.removeLast().getPeriod().getStartMillis();
                addLease(
                        merged,
                        lease.getResource(),
                        startMillis,
                        lease.getPeriod().getEndMillis());
            } else {
                merged.add(lease);
            }
        }
        return merged;
    }

    private static void addLease(List<MeterLease> leases, String resourceId, long startMillis, long endMillis) {
        if (startMillis < endMillis) {
            leases.add(MeterLease.newBuilder()
                    .setResource(resourceId)
                    .setPeriod(createPeriod(startMillis, endMillis))
                    .build());
        }
    }
}
