package dev.troth.testkit.simulation.federation;

import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a replica install another's state, and disturbs it while it copies the history. */
record TransferFaults(RunContext context, Choices choices, FaultTargetSelector victims, DiskFaults disks) {
    List<Fault> listFaults() {
        return List.of(
                new Fault("slow_history_copy", organization -> disturbCopy(organization, () -> () -> {})),
                new Fault(
                        "interrupted_history_copy",
                        organization -> disturbCopy(organization, () -> cutPower(organization))));
    }

    /** The victim is the copying replica or one of its sources. */
    private Runnable cutPower(SimulatedOrganization organization) {
        return choices.drawElement(organization.getReplicas()).beginOutage(SimulatedMachine::losePower);
    }

    /** Delays the copy, so that the replica executes blocks and answers requests from its sources' rows. */
    private @Nullable Runnable disturbCopy(SimulatedOrganization organization, Supplier<Runnable> fault) {
        SimulatedReplica replica = victims.drawReplica(organization);
        Runnable restart = disks.loseData(organization, replica, SimulatedStorage::erase);
        if (restart == null) {
            return null;
        }
        restart.run();
        replica.setInstallationListener(() -> {
            context.recordStep("disturb_history_copy", replica);
            replica.getMachine().stallThreads("state-transfer"::equals, choices.drawDuration(200, 4_000));
            context.schedule(
                    choices.drawDuration(0, 500), () -> context.schedule(choices.drawDuration(50, 1_500), fault.get()));
        });
        return () -> {};
    }
}
