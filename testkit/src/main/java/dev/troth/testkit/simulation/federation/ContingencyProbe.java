package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.EffectResponse;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.Escrow;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * After healing, runs a round with standby and an acknowledgement timeout. A decline must cause a call, and a stand-down must
 * end it, although a random organization loses power directly after each command.
 */
record ContingencyProbe(
        RunContext context, SimulatedOrganization home, SimulatedOrganization participant, Duration timeout) {
    private static final String NAME = "contingency";
    private static final long OPEN_MILLIS = 5_000;

    void run() {
        Choices choices = context.createChoices();
        putResources(NAME);
        long deadlineMillis = context.getSimulation().getWallMillis() + OPEN_MILLIS;
        var round = OpenRoundRequest.newBuilder()
                .setName(NAME)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(10)
                        .setMaxKw(10)
                        .setStandbyKw(20)
                        .setAcknowledgeWithinMillis(900_000)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis)
                                .setEndMillis(deadlineMillis + 3_600_000))
                        .addAudience(participant.getId()))
                .build();
        home.callAndWait(service -> service.openRound(ADMIN, round), timeout);
        List<SimulatedOrganization> owners = List.of(participant, home, participant);
        for (int index = 0; index < owners.size(); index++) {
            submitPledge(
                    owners.get(index), index, choices.drawElement(List.of(Escrow.ESCROW_FIRM, Escrow.ESCROW_SHARED)));
        }
        waitForRound(home, "holding 20 kW of standby", view -> view.getAvailableStandbyKw() == 20);
        waitForRound(participant, "finalized", view -> view.getCommittedKw() == 10);

        var claim = RespondToEffectRequest.newBuilder()
                .setEffectId(Identifiers.join(participant.getId(), NAME + 0))
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .setInstance("first")
                .build();
        participant.callAndWait(service -> service.respondToEffect(ADMIN, claim), timeout);
        var decline = claim.toBuilder()
                .clearInstance()
                .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                .build();
        participant.callAndWait(service -> service.respondToEffect(ADMIN, decline), timeout);
        cutPower(choices);
        waitForRound(home, "restored by a call", view -> view.getCalledKw() == 10 && view.getRemainingKw() == 10);

        var end = EndRoundRequest.newBuilder()
                .setRoundId(getRoundId())
                .setAtMillis(context.getSimulation().getWallMillis() + choices.drawInt(0, 2_000))
                .setReason("probe")
                .build();
        home.callAndWait(service -> service.endRound(ADMIN, end), timeout);
        cutPower(choices);
        waitForRound(
                home,
                "stood down",
                view -> view.getRemainingKw() == 0 && view.getSettled() && view.getStandDownUnconfirmedCount() == 0);
        var report = ReportDeliveryRequest.newBuilder()
                .setEffectId(decline.getEffectId())
                .setDeliveredKwh(3)
                .build();
        participant.callAndWait(service -> service.reportDelivery(ADMIN, report), timeout);
        cutPower(choices);
        waitForRound(home, "reported as delivering 3 kWh", view -> view.getDeliveredKwh() == 3);
        // A restarted group's first block waits for a silent peer, and until then the federation only seems idle.
        putResources(NAME + "-end");
        context.recordStep("completed.contingency_probe", "");
    }

    private void putResources(String name) {
        var resource = PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(TermsGenerator.LARGE_RESOURCE)
                .build();
        List.of(home, participant)
                .forEach(owner -> owner.callAndWait(service -> service.putResource(ADMIN, resource), timeout));
    }

    private void submitPledge(SimulatedOrganization owner, int price, Escrow escrow) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(getRoundId())
                .setName(NAME + price)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(Identifiers.join(owner.getId(), NAME))
                        .setKw(10)
                        .setEscrow(escrow)
                        .setPricePerMwh(price)
                        .setStandby(true))
                .build();
        owner.callAndWait(service -> service.submitPledge(ADMIN, request), timeout);
    }

    private void cutPower(Choices choices) {
        context.getSimulation().runFor(choices.drawDuration(1, 200));
        Fault.combineActions(choices.drawElement(List.of(home, participant)).getReplicas().stream()
                        .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                        .toList())
                .run();
    }

    private void waitForRound(SimulatedOrganization reader, String state, Predicate<Round> hasState) {
        var request = GetRoundRequest.newBuilder().setRoundId(getRoundId()).build();
        context.runUntilClear(
                () -> hasState.test(reader.callAndWait(service -> service.getRound(ADMIN, request), timeout))
                        ? null
                        : getRoundId() + " is not " + state,
                timeout);
    }

    private String getRoundId() {
        return Identifiers.join(home.getId(), NAME);
    }
}
