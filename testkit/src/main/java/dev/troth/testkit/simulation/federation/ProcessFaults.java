package dev.troth.testkit.simulation.federation;

import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Crashes, power losses, pauses, stalled threads and clock steps. */
record ProcessFaults(Choices choices, FaultTargetSelector victims) {
    List<Fault> listFaults() {
        return List.of(
                new Fault("crash", organization -> stopReplicas(organization, SimulatedMachine::crash)),
                new Fault("power_loss", organization -> stopReplicas(organization, SimulatedMachine::losePower)),
                new Fault("power_loss_during_write", this::losePowerDuringWrite),
                new Fault("pause", this::pauseReplicas),
                new Fault("stalled_threads", this::stallThreads),
                new Fault("clock_step", this::stepClock));
    }

    private Runnable stopReplicas(SimulatedOrganization organization, Consumer<SimulatedMachine> fault) {
        return Fault.combineActions(victims.drawReplicas(organization).stream()
                .map(replica -> replica.beginOutage(fault))
                .toList());
    }

    /** The next start of a replica that is down is interrupted instead, which tests a crash during recovery. */
    private Runnable losePowerDuringWrite(SimulatedOrganization organization) {
        List<SimulatedReplica> replicas = victims.drawReplicas(organization);
        replicas.forEach(replica -> replica.getMachine().getStorage().schedulePowerLoss(choices.drawInt(1, 20)));
        return () -> replicas.forEach(replica -> {
            replica.getMachine().getStorage().schedulePowerLoss(0);
            replica.start();
        });
    }

    private Runnable pauseReplicas(SimulatedOrganization organization) {
        List<SimulatedReplica> replicas = victims.drawReplicas(organization);
        replicas.forEach(replica -> replica.getMachine().pause());
        return () -> replicas.forEach(replica -> replica.getMachine().resume());
    }

    private Runnable stallThreads(SimulatedOrganization organization) {
        victims.drawReplicas(organization)
                .forEach(replica -> replica.getMachine()
                        .stallThreads(_ -> choices.drawChance(0.25), choices.drawDuration(20, 4_000)));
        return () -> {};
    }

    /** The fault model allows one wrong clock in an organization. */
    private @Nullable Runnable stepClock(SimulatedOrganization organization) {
        SimulatedReplica replica = organization.findUnreliableReplica();
        if (replica == null) {
            return null;
        }
        Duration step = choices.drawDuration(1_000, Duration.ofHours(24).toMillis());
        replica.getMachine().setClockOffset(choices.drawChance(0.5) ? step : step.negated());
        return () -> replica.getMachine().setClockOffset(Duration.ZERO);
    }
}
