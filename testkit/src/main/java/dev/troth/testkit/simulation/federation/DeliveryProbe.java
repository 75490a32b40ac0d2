package dev.troth.testkit.simulation.federation;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.Condition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * After healing, finalizes a round while {@code participant} is cut off, so that an effect which rests on it is
 * deferred. The participant's late answer is stale, so the round settles only through a Confirm and an acknowledged
 * activation. Two declines must then cost that effect its condition, and the round its target.
 */
record DeliveryProbe(
        RunContext context, SimulatedOrganization home, SimulatedOrganization participant, Duration timeout) {
    private static final String NAME = "delivery";
    private static final Duration OPEN_DURATION = Duration.ofSeconds(5);
    private static final Duration OUTAGE_AFTER_DECISION = Duration.ofSeconds(2);

    void run() {
        var resource = PutResourceRequest.newBuilder()
                .setName(NAME)
                .setTerms(TermsGenerator.LARGE_RESOURCE)
                .build();
        List.of(home, participant)
                .forEach(owner -> owner.callAndWait(service -> service.putResource(ADMIN, resource), timeout));
        var round = OpenRoundRequest.newBuilder()
                .setName(NAME)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(2)
                        .setDeadlineMillis(context.getSimulation().getWallMillis() + OPEN_DURATION.toMillis())
                        .setWindow(TermsGenerator.createWindow(0, 1))
                        .addAudience(participant.getId()))
                .build();
        home.callAndWait(service -> service.openRound(ADMIN, round), timeout);
        String carrierId = submitPledge(home, "first-carrier", PledgeTerms.newBuilder());
        submitPledge(home, "second-carrier", PledgeTerms.newBuilder());
        String lineId = submitPledge(participant, "line", PledgeTerms.newBuilder());
        submitPledge(
                home,
                "dependent",
                PledgeTerms.newBuilder().setCondition(Condition.newBuilder().setRequiresPledge(lineId)));

        SimulatedNetwork network = context.getSimulation().getNetwork();
        network.isolate(participant.getMachines());
        waitForRound(home, "finalized", view -> view.getStatus() == ROUND_STATUS_FINALIZED);
        context.getSimulation().runFor(OUTAGE_AFTER_DECISION);
        network.heal();
        waitForRound(home, "settled", Round::getSettled);
        declinePledge(participant, lineId);
        declinePledge(home, carrierId);
        waitForRound(participant, "down to 1 kW", view -> view.getRemainingKw() == 1);
        context.recordStep("completed.delivery_probe", "");
    }

    private String submitPledge(SimulatedOrganization owner, String name, PledgeTerms.Builder terms) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(getRoundId())
                .setName(name)
                .setTerms(
                        terms.setResource(Identifiers.join(owner.getId(), NAME)).setKw(1))
                .build();
        return owner.callAndWait(service -> service.submitPledge(ADMIN, request), timeout)
                .getId();
    }

    private void declinePledge(SimulatedOrganization owner, String pledgeId) {
        var request = RespondToEffectRequest.newBuilder()
                .setEffectId(pledgeId)
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        owner.callAndWait(service -> service.respondToEffect(ADMIN, request), timeout);
    }

    private void waitForRound(SimulatedOrganization reader, String state, Predicate<Round> hasState) {
        var request = GetRoundRequest.newBuilder().setRoundId(getRoundId()).build();
        context.runUntilClear(
                () -> hasState.test(reader.callAndWait(service -> service.getRound(ADMIN, request), timeout))
                        ? null
                        : getRoundId() + " is not " + state + " at " + reader,
                timeout);
    }

    private String getRoundId() {
        return Identifiers.join(home.getId(), NAME);
    }
}
