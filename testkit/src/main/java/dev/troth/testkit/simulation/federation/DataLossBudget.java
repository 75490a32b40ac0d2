package dev.troth.testkit.simulation.federation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Enforces the fault model's limit on lost data: at any time, only a minority of an organization's replicas may have
 * lost data that they have not yet recovered.
 */
final class DataLossBudget {
    /** A replica's archive becomes durable shortly after the replica reports that it is ready. */
    static final Duration STABLE_DURATION = Duration.ofSeconds(1);

    private final RunContext context;
    private final List<SimulatedReplica> unrecoveredReplicas = new ArrayList<>();

    DataLossBudget(RunContext context) {
        this.context = context;
    }

    /** Returns whether one more replica of {@code organization} may lose data. */
    boolean allowsLoss(SimulatedOrganization organization) {
        return countLosses(organization) < (organization.getSmallestMemberCount() - 1) / 2;
    }

    long countLosses(SimulatedOrganization organization) {
        return unrecoveredReplicas.stream()
                .filter(replica -> replica.getMachine().getOrganizationId().equals(organization.getId()))
                .distinct()
                .count();
    }

    /** Counts {@code replica}'s data as lost until {@code isRecovered} has held for a while. */
    void recordLoss(SimulatedReplica replica, BooleanSupplier isRecovered) {
        unrecoveredReplicas.add(replica);
        endLossWhen(replica, isRecovered);
    }

    boolean hasLostData(SimulatedReplica replica) {
        return unrecoveredReplicas.contains(replica);
    }

    private void endLossWhen(SimulatedReplica replica, BooleanSupplier isRecovered) {
        context.scheduleWhen(
                isRecovered,
                () -> context.schedule(STABLE_DURATION, () -> {
                    if (isRecovered.getAsBoolean()) {
                        unrecoveredReplicas.remove(replica);
                    } else {
                        endLossWhen(replica, isRecovered);
                    }
                }));
    }
}
