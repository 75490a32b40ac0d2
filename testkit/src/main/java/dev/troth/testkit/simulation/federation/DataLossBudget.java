package dev.troth.testkit.simulation.federation;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Enforces the fault model's limit on lost data: at any time, only a minority of an organization's replicas may have
 * lost data that they have not yet recovered.
 */
final class DataLossBudget {
    /** A replica's archive becomes durable shortly after the replica reports that it is ready. */
    private static final Duration STABLE_DURATION = Duration.ofSeconds(1);

    private final RunContext context;
    private final Map<String, Integer> lossCountsByOrganization = new HashMap<>();

    DataLossBudget(RunContext context) {
        this.context = context;
    }

    /** Returns whether one more replica of {@code organization} may lose data, and counts it if so. */
    boolean tryAcquire(SimulatedOrganization organization) {
        int smallestGroupSize = Math.min(
                organization.getKeySet().getMembersCount(),
                organization.getDescription().getKeySet().getMembersCount());
        if (lossCountsByOrganization.getOrDefault(organization.getId(), 0) >= (smallestGroupSize - 1) / 2) {
            return false;
        }
        lossCountsByOrganization.merge(organization.getId(), 1, Integer::sum);
        return true;
    }

    /** Ends the loss once {@code replica} has recovered, or has left the organization. */
    void releaseWhenRecovered(SimulatedOrganization organization, SimulatedReplica replica) {
        BooleanSupplier recovered =
                () -> replica.isDecommissioned() || replica.getStatus().getReady();
        context.scheduleWhen(
                recovered,
                () -> context.schedule(STABLE_DURATION, () -> {
                    if (recovered.getAsBoolean()) {
                        lossCountsByOrganization.merge(organization.getId(), -1, Integer::sum);
                    } else {
                        releaseWhenRecovered(organization, replica);
                    }
                }));
    }
}
