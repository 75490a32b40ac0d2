package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Round;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resumes the workload, and cuts one organization off near a deadline. The others retire it at different times, some with a
 * power loss directly after, and must finish every round without it. It keeps running, so the history checker sees what
 * it decided. When it returns, it must learn of each retirement.
 */
record RetirementProbe(
        RunContext context, SimulatedFederation federation, Workload workload, BlockMonitor monitor, Duration timeout) {
    void run() {
        Choices choices = context.createChoices();
        SimulatedNetwork network = context.getSimulation().getNetwork();
        List<SimulatedOrganization> survivors = new ArrayList<>(federation.getOrganizations());
        SimulatedOrganization lost = survivors.remove(choices.drawInt(0, survivors.size() - 1));

        List<Duration> openDurations = new ArrayList<>();
        workload.resume(openDurations::add);
        context.getSimulation().runUntil("a cohort opens", () -> !openDurations.isEmpty(), timeout);
        context.getSimulation().runFor(openDurations.getFirst().minusMillis(50).plus(choices.drawDuration(1, 400)));
        context.recordStep("probe.lose_organization", lost);
        network.isolate(lost.getMachines());
        for (SimulatedOrganization survivor : survivors) {
            context.getSimulation().runFor(choices.drawDuration(10, 2_000));
            retireOrganization(survivor, lost, choices);
        }
        context.getSimulation().runFor(Duration.ofSeconds(2));
        workload.stop();
        context.runUntilClear(federation::describeUnreadyReplicas, timeout);
        for (SimulatedOrganization survivor : survivors) {
            context.runUntilClear(() -> describeMissingRetirement(survivor, lost), timeout);
            context.runUntilClear(() -> describeUnfinishedRound(survivor), timeout);
        }

        network.heal();
        for (SimulatedOrganization survivor : survivors) {
            context.runUntilClear(() -> describeMissingRetirement(lost, survivor), timeout);
        }
        context.runUntilClear(() -> describeUnfinishedRound(lost), timeout);
        context.recordStep("completed.retirement_probe", "");
    }

    private void retireOrganization(SimulatedOrganization survivor, SimulatedOrganization lost, Choices choices) {
        var request = RetireOrganizationRequest.newBuilder()
                .setId(lost.getId())
                .setReason("probe")
                .setForce(true)
                .build();
        survivor.callAndWait(service -> service.retireOrganization(ADMIN, request), timeout);
        if (choices.drawChance(0.5)) {
            context.getSimulation().runFor(choices.drawDuration(1, 200));
            Fault.combineActions(survivor.getReplicas().stream()
                            .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                            .toList())
                    .run();
        }
    }

    private static @Nullable String describeMissingRetirement(
            SimulatedOrganization organization, SimulatedOrganization retired) {
        return organization.getReplicas().stream()
                .filter(replica -> replica.getStatus().getRetirementsList().stream()
                        .noneMatch(retirement -> retirement.getId().equals(retired.getId())
                                && retirement.getState() == RETIREMENT_STATE_RETIRED))
                .map(replica -> replica + " has not retired " + retired)
                .findFirst()
                .orElse(null);
    }

    private @Nullable String describeUnfinishedRound(SimulatedOrganization organization) {
        List<Round> undecided = organization
                .callAndWait(service -> service.listRounds(ADMIN, ListRoundsRequest.getDefaultInstance()), timeout)
                .getRoundsList();
        return Stream.concat(
                        undecided.stream().map(Round::getId),
                        monitor.getUnsettledRoundIds().stream()
                                .filter(id -> Identifiers.getOrganizationId(id).equals(organization.getId())))
                .map(id -> "round " + id + " is not finished at " + organization)
                .findFirst()
                .orElse(null);
    }
}
