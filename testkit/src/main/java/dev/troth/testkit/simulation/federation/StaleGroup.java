package dev.troth.testkit.simulation.federation;

import dev.troth.ledger.key.KeySets;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Three replicas that were once the whole organization, and run again without its later members. One has been replaced,
 * and the other two, now 2 of 5, have lost their disks. They must not form a second history.
 */
final class StaleGroup {
    private static final Duration OPERATOR_DELAY = Duration.ofMillis(500);

    private final RunContext context;
    private final Choices choices;
    private final SimulatedOrganization organization;
    private final DataLossBudget budget;
    private final List<SimulatedReplica> remaining;
    private final SimulatedReplica retired;
    private final List<SimulatedStorage.Snapshot> snapshots;

    /** Call it while {@code organization} has three replicas. */
    StaleGroup(RunContext context, SimulatedOrganization organization, DataLossBudget budget) {
        this.context = context;
        this.choices = context.createChoices();
        this.organization = organization;
        this.budget = budget;
        this.remaining = organization.getReplicas().subList(0, 2);
        this.retired = organization.getReplicas().getLast();
        this.snapshots = remaining.stream()
                .map(replica -> replica.getMachine().getStorage().takeSnapshot())
                .toList();
    }

    SimulatedReplica getRetired() {
        return retired;
    }

    /** Waits until the organization has five ready voters and no other loss. */
    void startWhenTolerable(Runnable onDone) {
        context.scheduleWhen(
                this::isTolerable,
                () -> context.schedule(DataLossBudget.STABLE_DURATION, () -> {
                    if (isTolerable()) {
                        start(onDone);
                    } else {
                        startWhenTolerable(onDone);
                    }
                }));
    }

    private boolean isTolerable() {
        return budget.countLosses(organization) == 0
                && organization.getReplicas().stream()
                        .map(SimulatedReplica::getStatus)
                        .allMatch(status -> status.getReady() && status.getVoterIdsCount() == KeySets.MAX_MEMBER_COUNT);
    }

    private void start(Runnable onDone) {
        List<Runnable> endings = new ArrayList<>();
        for (SimulatedReplica replica : organization.getReplicas()) {
            if (!remaining.contains(replica)) {
                endings.add(replica.beginOutage(SimulatedMachine::losePower));
            }
        }
        boolean rollsBack = choices.drawChance(0.5);
        List<Runnable> restarts = new ArrayList<>();
        for (SimulatedReplica replica : remaining) {
            restarts.add(replica.beginOutage(SimulatedMachine::losePower));
            SimulatedStorage storage = replica.getMachine().getStorage();
            if (rollsBack) {
                storage.restoreSnapshot(snapshots.get(remaining.indexOf(replica)));
            } else {
                storage.erase();
                storage.eraseHostDirectory();
            }
            context.recordStep("data_loss", replica);
            budget.recordLoss(
                    replica,
                    () -> replica.isDecommissioned() || replica.getStatus().getReady());
        }
        restarts.forEach(Runnable::run);
        endings.add(retired.bootAfterDecommissioning());
        context.schedule(choices.drawDuration(2_000, 5_000), () -> {
            endings.forEach(Runnable::run);
            if (!rollsBack) {
                confirmReinstalledMachines();
            }
            onDone.run();
        });
    }

    /** The operator follows the advice of a reinstalled replica that every current member has answered. */
    private void confirmReinstalledMachines() {
        context.schedule(OPERATOR_DELAY, () -> {
            for (SimulatedReplica replica : remaining) {
                if (replica.getStatus().getWaitReason().contains("were installed again")) {
                    context.recordStep("operator.declare_disk_intact", replica);
                    var request = replica.signDiskIntact("the machine was installed again");
                    replica.call(service -> service.declareDiskIntact(Identities.ADMIN, request), _ -> {});
                }
            }
            if (remaining.stream().anyMatch(budget::hasLostData)) {
                confirmReinstalledMachines();
            }
        });
    }
}
