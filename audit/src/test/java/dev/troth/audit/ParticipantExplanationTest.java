package dev.troth.audit;

import static dev.troth.proto.Disposition.DISPOSITION_ABANDONED;
import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;
import static dev.troth.proto.Disposition.DISPOSITION_WITHDRAWN;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.receipt.ReceiptFiles;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.RoundView;
import dev.troth.proto.Command;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the audit says about the participant {@code b} must agree with its own views. */
class ParticipantExplanationTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    ParticipantExplanationTest() {
        super(Rules.NEWEST, _ -> {});
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
    }

    /** The other organization's pledges leave a gap in the numbers of the participant's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void appliesAnInheritedDeclineToTheReplacement(int foreignPledgeCount) throws Exception {
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        for (int index = 0; index < foreignPledgeCount; index++) {
            submitPledge(c, "foreign" + index);
        }
        submitPledge(b, "replaced");
        submitPledge(b, "healthy");
        execute(b, createPledge(ROUND_ID, "new", createTerms("b:plant", 10).setReplaces("b:replaced")));
        a.receiveSlices(b.buildSlices("a", a.getChainState().getInboxState().getReceivedCount("b")), timeMillis);
        isolated.add(a);
        skipTo(10_200);
        Command.Builder decline = Command.newBuilder();
        decline.getRespondToEffectBuilder().setEffectId("b:replaced").setResponse(EFFECT_RESPONSE_DECLINED);
        execute(b, decline);
        isolated.clear();
        deliverMessages();

        assertThat(explainPledges(this, ROUND_ID))
                .filteredOn(pledge -> !pledge.getId().equals("b:replaced"))
                .extracting(PledgeExplanation::getId, PledgeExplanation::getEffectResponse)
                .containsExactly(
                        tuple("b:healthy", EFFECT_RESPONSE_UNSPECIFIED), tuple("b:new", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void showsTheAbandonmentInPlaceOfAnOutcomeThatWasIgnored() throws Exception {
        List<PledgeExplanation> pledges = explainPledges(new RetirementHistory(), RetirementHistory.ABANDONED_ROUND);

        assertThat(pledges)
                .extracting(
                        PledgeExplanation::getId,
                        PledgeExplanation::getDisposition,
                        PledgeExplanation::getCommittedKw,
                        PledgeExplanation::hasRefusal)
                .containsExactly(
                        tuple("b:held", DISPOSITION_ABANDONED, 0L, false),
                        tuple("b:unanswered", DISPOSITION_ABANDONED, 0L, true));
        assertThat(pledges).allMatch(pledge -> pledge.getReason().contains("retired the home"));
    }

    @Test
    void keepsAWithdrawalThatPrecededTheAbandonment() throws Exception {
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        submitPledge(b, "withdrawn");
        Command.Builder withdrawal = Command.newBuilder();
        withdrawal.getWithdrawPledgeBuilder().setRoundId(ROUND_ID).setName("withdrawn");
        execute(b, withdrawal);
        deliverMessages();
        retireHome();

        assertThat(explainPledges(this, ROUND_ID).getFirst().getDisposition()).isEqualTo(DISPOSITION_WITHDRAWN);
    }

    @Test
    void showsTheDeclineOfStandbyAtARetirement() throws Exception {
        decideRoundWithStandby();
        retireHome();

        List<PledgeExplanation> pledges = explainPledges(this, ROUND_ID);

        assertThat(pledges.getLast().getDisposition()).isEqualTo(DISPOSITION_STANDBY);
        assertThat(pledges.getLast().getEffectResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
        for (PledgeExplanation pledge : pledges) {
            Pledge view = b.getQueries()
                    .getPledge(Identifiers.getName(pledge.getId()))
                    .toProto();
            assertThat(pledge.getEffectResponse()).isEqualTo(view.getEffectResponse());
            assertThat(pledge.getDeclineCause()).isEqualTo(view.getDeclineCause());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void settlesOnlyOnceStandbyIsCalledOrReleased(boolean isCalled) throws Exception {
        decideRoundWithStandby();
        assertThat(isSettled()).isFalse();

        if (isCalled) {
            Command.Builder decline = Command.newBuilder();
            decline.getRespondToEffectBuilder().setEffectId("b:committed").setResponse(EFFECT_RESPONSE_DECLINED);
            execute(b, decline);
            deliverMessages();
        } else {
            skipTo(3 * HOUR_MILLIS);
        }

        assertThat(isSettled()).isTrue();
    }

    @Test
    void showsTheHomesWarning() throws Exception {
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        submitPledge(b, "unacknowledged");
        skipTo(10_000);
        skipTo(2 * HOUR_MILLIS);

        assertThat(explainPledges(this, ROUND_ID).getFirst().getWarning())
                .isEqualTo(WarningReason.WARNING_REASON_UNACKNOWLEDGED);
    }

    @Test
    void verifiesTheResponseForAnAbandonedRoundAndNoAlteredOne() throws Exception {
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        submitPledge(b, "held");
        retireHome();
        RoundView view = b.getQueries().getRound(ROUND_ID, "", 10);
        Round response = view.toProto().toBuilder()
                .setReceipt(b.getReceipt(view.getOutcomeLocation()))
                .build();

        assertThat(ReceiptFiles.verify(getFederation(), Json.printUtf8(response))
                        .message()
                        .hasAbandoned())
                .isTrue();
        for (Round.Builder altered : List.of(
                response.toBuilder().setId("b:peak"),
                response.toBuilder().setStatus(RoundStatus.ROUND_STATUS_ABORTED),
                response.toBuilder().setCommittedKw(10),
                response.toBuilder().setDecidedAtMillis(START_MILLIS))) {
            assertThatThrownBy(() -> ReceiptFiles.verify(getFederation(), Json.printUtf8(altered)))
                    .hasMessageContaining("differs from what its receipt certifies");
        }
    }

    @Test
    void describesEachMessageOfAConditionalPledgeAndAWithdrawal() throws Exception {
        execute(a, createRound(ROUND_ID, 10, 10_000));
        deliverMessages();
        submitPledge(b, "withdrawn");
        Command.Builder withdrawal = Command.newBuilder();
        withdrawal.getWithdrawPledgeBuilder().setRoundId(ROUND_ID).setName("withdrawn");
        execute(b, withdrawal);
        var terms = createTerms("b:plant", 10);
        terms.getConditionBuilder().setTotalAtLeastKw(10);
        execute(b, createPledge(ROUND_ID, "conditional", terms));
        deliverMessages();
        skipTo(10_000);

        assertThat(ParticipationExplainer.explain(
                                ParticipantVerifier.verify(getFederation(), b.exportAsParticipant(ROUND_ID)))
                        .getTimelineList())
                .extracting(entry -> entry.getDescription())
                .noneMatch(description -> description.startsWith("{"))
                .contains(
                        "sent the participant's part of the outcome, in which 10 committed kW have a condition",
                        "asked to withdraw pledge number 1");
    }

    private void decideRoundWithStandby() {
        Command.Builder round = createRound(ROUND_ID, 10, 10_000);
        round.getOpenRoundBuilder().getTermsBuilder().setCapKw(10).setStandbyKw(10);
        execute(a, round);
        deliverMessages();
        submitPledge(b, "committed");
        execute(
                b,
                createPledge(
                        ROUND_ID,
                        "standby",
                        createTerms("b:plant", 10).setStandby(true).setPricePerMwh(9)));
        deliverMessages();
        skipTo(10_000);
    }

    private boolean isSettled() throws Exception {
        return ParticipantVerifier.verify(getFederation(), b.exportAsParticipant(ROUND_ID))
                .isSettled();
    }

    private void submitPledge(ScriptedOrganization owner, String name) {
        execute(owner, createPledge(ROUND_ID, name, createTerms(owner.getId() + ":plant", 10)));
        deliverMessages();
    }

    private void retireHome() {
        isolated.add(a);
        Command.Builder retirement = Command.newBuilder();
        retirement.getRetireOrganizationBuilder().setId("a").setReason("lost");
        execute(b, retirement);
        deliverMessages();
    }

    private static List<PledgeExplanation> explainPledges(ScriptedHistory history, String roundId) throws Exception {
        return ParticipationExplainer.explain(
                        ParticipantVerifier.verify(history.getFederation(), history.b.exportAsParticipant(roundId)))
                .getPledgesList();
    }
}
