package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;

/**
 * After healing, commits 100 kWh, waits until that commitment is pruned, and restarts the organization. It then sets a
 * budget of 120 kWh for a period that includes the commitment, which must leave exactly 20 kWh.
 */
record PruningProbe(RunContext context, SimulatedOrganization organization, Duration timeout) {
    private static final String NAME = "pruning";
    private static final long CAPACITY_KW = 360_000;
    private static final long WINDOW_MILLIS = 1_000;
    private static final long OPEN_MILLIS = 2_000;
    private static final Duration PRUNING_DELAY = Duration.ofSeconds(130);

    void run() {
        long startMillis = context.getSimulation().getWallMillis();
        ResourceTerms.Builder terms = TermsGenerator.LARGE_RESOURCE.toBuilder().setCapacityKw(CAPACITY_KW);
        putResource(terms, 0);
        submitPledge(openRound());
        context.getSimulation().runFor(PRUNING_DELAY);
        Fault.combineActions(organization.getReplicas().stream()
                        .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                        .toList())
                .run();

        terms.addEnergyBudgetsBuilder()
                .setPeriod(Window.newBuilder()
                        .setStartMillis(startMillis)
                        .setEndMillis(startMillis + Duration.ofHours(1).toMillis()))
                .setEnergyKwh(120);
        putResource(terms, 1);
        var request = GetResourceRequest.newBuilder().setName(NAME).build();
        Resource resource = organization.callAndWait(service -> service.getResource(ADMIN, request), timeout);
        long remainingKwh = resource.getEnergyBalances(0).getRemainingKwh();
        if (remainingKwh != 20) {
            throw context.createFailure(
                    "a budget that was set after pruning has remaining_kwh=" + remainingKwh + ", expected 20");
        }
        context.recordStep("completed.pruning_probe", "");
    }

    private void putResource(ResourceTerms.Builder terms, long version) {
        var request = PutResourceRequest.newBuilder()
                .setName(NAME)
                .setTerms(terms)
                .setIfVersion(version)
                .build();
        organization.callAndWait(service -> service.putResource(ADMIN, request), timeout);
    }

    private String openRound() {
        long deadlineMillis = context.getSimulation().getWallMillis() + OPEN_MILLIS;
        var request = OpenRoundRequest.newBuilder()
                .setName(NAME)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(CAPACITY_KW)
                        .addAudience(organization.getId())
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis + OPEN_MILLIS)
                                .setEndMillis(deadlineMillis + OPEN_MILLIS + WINDOW_MILLIS)))
                .build();
        return organization
                .callAndWait(service -> service.openRound(ADMIN, request), timeout)
                .getId();
    }

    private void submitPledge(String roundId) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(NAME)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(Identifiers.join(organization.getId(), NAME))
                        .setKw(CAPACITY_KW))
                .build();
        organization.callAndWait(service -> service.submitPledge(ADMIN, request), timeout);
    }
}
