package dev.troth.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectState;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.RoundExplanation;
import org.junit.jupiter.api.Test;

class RetiredOwnerExplanationTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    RetiredOwnerExplanationTest() {
        super(Rules.VERSION_5, _ -> {});
    }

    @Test
    void explainsADeferredEffectOfARetiredOwnerAsNotIssued() throws Exception {
        deferEffect();
        retireAndReconnect(a, "b");

        RoundExplanation explanation =
                RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)));

        assertThat(explanation.getSettled()).isTrue();
        assertThat(explanation.getPledgesList())
                .filteredOn(pledge -> pledge.getId().equals("b:dependent"))
                .map(PledgeExplanation::getEffectState)
                .containsExactly(EffectState.EFFECT_STATE_NOT_ISSUED);
    }

    @Test
    void acceptsTheCancellationOfADeferredEffectThatNeedsARetiredOwner() throws Exception {
        startOrganizations();
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        Condition.Builder condition = Condition.newBuilder().setTotalAtLeastKw(30);
        execute(
                a,
                createPledge(ROUND_ID, "dependent", createTerms("a:plant", 10).setCondition(condition)));
        execute(b, createPledge(ROUND_ID, "line", createTerms("b:plant", 10)));
        execute(c, createPledge(ROUND_ID, "line", createTerms("c:plant", 10)));
        deliverMessages();
        isolated.add(c);
        runPastDeadline();
        Command.Builder response = Command.newBuilder();
        response.getRespondToEffectBuilder()
                .setEffectId("b:line")
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        execute(b, response);
        deliverMessages();

        retireAndReconnect(a, "b");

        RoundExplanation explanation =
                RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)));
        assertThat(explanation.getRemainingKw()).isEqualTo(20);
        assertThat(explanation.getPledgesList())
                .filteredOn(PledgeExplanation::getConditionLost)
                .map(PledgeExplanation::getEffectState)
                .containsExactly(EffectState.EFFECT_STATE_NOT_ISSUED);
        assertThat(auditLogs(organizations).violations()).isEmpty();
    }

    @Test
    void explainsADeferredEffectAsNotIssuedIfItsOwnerRetiredTheHome() throws Exception {
        deferEffect();
        retireAndReconnect(b, "a");

        PledgeExplanation pledge = explainParticipantPledge();

        assertThat(pledge.getEffectState()).isEqualTo(EffectState.EFFECT_STATE_NOT_ISSUED);
        assertThat(pledge.getReason()).contains("never issued").doesNotContain("does not show");
    }

    @Test
    void ignoresAStandbyCallThatFollowsTheRetirementOfTheHome() throws Exception {
        startOrganizations();
        Command.Builder round = createRound(ROUND_ID, 10, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setCapKw(10).setStandbyKw(10);
        execute(a, round);
        deliverMessages();
        execute(c, createPledge(ROUND_ID, "line", createTerms("c:plant", 10)));
        execute(
                b,
                createPledge(
                        ROUND_ID,
                        "spare",
                        createTerms("b:plant", 10).setStandby(true).setPricePerMwh(900)));
        deliverMessages();
        runPastDeadline();
        isolated.add(b);
        Command.Builder decline = Command.newBuilder();
        decline.getRespondToEffectBuilder().setEffectId("c:line").setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED);
        execute(c, decline);
        deliverMessages();
        skipTo(20_500);
        retireAndReconnect(b, "a");
        assertThat(RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)))
                        .getTimelineList())
                .anyMatch(entry -> entry.getKind().equals("standby_called"));

        PledgeExplanation pledge = explainParticipantPledge();

        assertThat(pledge.getDisposition()).isEqualTo(Disposition.DISPOSITION_STANDBY);
        assertThat(pledge.getDeclineCause()).isEqualTo(DeclineCause.DECLINE_CAUSE_RETIRED);
    }

    private PledgeExplanation explainParticipantPledge() throws Exception {
        VerifiedParticipation verified = ParticipantVerifier.verify(getFederation(), b.exportAsParticipant(ROUND_ID));
        assertThat(verified.disagreements()).isEmpty();
        return ParticipationExplainer.explain(verified).getPledges(0);
    }

    private void startOrganizations() {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
    }

    private void deferEffect() {
        startOrganizations();
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        Condition.Builder condition = Condition.newBuilder().setRequiresPledge("c:line");
        execute(a, createPledge(ROUND_ID, "own", createTerms("a:plant", 10)));
        execute(
                b,
                createPledge(ROUND_ID, "dependent", createTerms("b:plant", 10).setCondition(condition)));
        execute(c, createPledge(ROUND_ID, "line", createTerms("c:plant", 10)));
        deliverMessages();
        isolated.add(c);
        runPastDeadline();
    }

    private void runPastDeadline() {
        for (long offsetMillis = 9_000; offsetMillis <= 20_000; offsetMillis += 250) {
            skipTo(offsetMillis);
        }
    }

    private void retireAndReconnect(ScriptedOrganization organization, String retiredId) {
        execute(
                organization,
                Command.newBuilder()
                        .setRetireOrganization(RetireOrganizationRequest.newBuilder()
                                .setId(retiredId)
                                .setReason("lost")));
        isolated.clear();
        skipTo(21_000);
        skipTo(22_000);
    }
}
