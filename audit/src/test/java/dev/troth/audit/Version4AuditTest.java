package dev.troth.audit;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectState.EFFECT_STATE_ISSUED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import dev.troth.proto.WarningReason;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What rules version 4 adds to a bundle and to its explanation. */
class Version4AuditTest extends ScriptedHistory {
    private static final String ROUND_ID = "a:peak";

    Version4AuditTest() {
        super(Rules.VERSION_4, _ -> {});
    }

    @BeforeEach
    void submitPledges() {
        for (ScriptedOrganization organization : organizations) {
            organization.start(getFederation(), timeMillis);
            execute(organization, createResource("plant"));
        }
        execute(a, createRound(ROUND_ID, 50, 10_000));
        deliverMessages();
        execute(b, createPledge(ROUND_ID, "line", createTerms("b:plant", 30).setEscrow(Escrow.ESCROW_SHARED)));
        deliverMessages();
        execute(
                c,
                createPledge(ROUND_ID, "plain", createTerms("c:plant", 15)),
                createPledge(
                        ROUND_ID,
                        "dependent",
                        createTerms("c:plant", 20)
                                .setCondition(Condition.newBuilder().setRequiresPledge("b:line"))));
        deliverMessages();
    }

    @Test
    void explainsGrantsAndTheAgeOfEachAnswer() throws Exception {
        skipTo(10_000);

        assertThat(explainRound().getTimelineList())
                .extracting(TimelineEntry::getDescription)
                .contains(
                        "requested 30 kW of b:plant (request 1)",
                        "granted 30 kW of b:plant (request 1, 30 kW expected, 30 kW attainable)")
                .anyMatch(text -> text.matches(
                        "finalized with 65 kW; age of the last answered probe: [bc] [0-9]+ ms, [bc] [0-9]+ ms"));
    }

    @Test
    void rejectsAMissingSwappedOrExtraProbeAnswer() throws Exception {
        skipTo(10_000);

        assertRejected(block -> block.removeProbeAnswers(1), "lacks the proof that c answered a probe");
        assertRejected(
                block -> block.setProbeAnswers(0, block.getProbeAnswers(1)), "lacks the proof that b answered a probe");
        assertRejected(block -> block.addProbeAnswers(block.getProbeAnswers(1)), "that caused no event");
    }

    @Test
    void rejectsAFresherAnswerThatOnlyTheHomeCertified() throws Exception {
        skipTo(10_000);

        assertRejected(
                block -> a.forgeDecision(
                        ROUND_ID,
                        block,
                        event -> event.getFreshnessBuilder(0)
                                .setRequestTimeMillis(event.getFreshness(0).getRequestTimeMillis() + 1)),
                "lacks the proof that b answered a probe");
    }

    @Test
    void explainsAWarningUntilEveryEffectIsAcknowledged() throws Exception {
        skipTo(10_000);
        execute(c, createAcknowledgement("c:plain"), createAcknowledgement("c:dependent"));
        skipTo(26_000);

        RoundExplanation warned = explainRound();
        assertThat(warned.getAssuredKw()).isEqualTo(15);
        assertThat(warned.getUnconfirmedOrganizationsList()).containsExactly("b");
        assertThat(warned.getPledgesList())
                .extracting(PledgeExplanation::getWarning)
                .containsExactly(
                        WarningReason.WARNING_REASON_UNACKNOWLEDGED,
                        WarningReason.WARNING_REASON_UNSPECIFIED,
                        WarningReason.WARNING_REASON_CONDITION_AT_RISK);
        assertThat(warned.getTimelineList().getLast().getDescription())
                .isEqualTo(
                        "warned that 15 kW are assured; unconfirmed: b; not acknowledged: b:line; condition at risk: c:dependent");

        execute(b, createAcknowledgement("b:line"));
        deliverMessages();
        skipTo(27_000);

        RoundExplanation cleared = explainRound();
        assertThat(cleared.getAssuredKw()).isEqualTo(65);
        assertThat(cleared.getUnconfirmedOrganizationsList()).isEmpty();
        assertThat(cleared.getPledgesList())
                .extracting(PledgeExplanation::getWarning)
                .containsOnly(WarningReason.WARNING_REASON_UNSPECIFIED);
    }

    /** The owner's first decline could have made it withhold the dependent. Only its Applied shows that it did not. */
    @Test
    void showsThatAnEffectWasIssuedBetweenTwoDeclines() throws Exception {
        timeMillis = START_MILLIS + 10_000;
        execute(c, DeliveryHistory.createDecline("c:plain"));
        deliverMessages();
        execute(c, DeliveryHistory.createDecline("c:dependent"));
        deliverMessages();

        assertThat(explainRound().getPledges(2).getEffectState()).isEqualTo(EFFECT_STATE_ISSUED);
    }

    private RoundExplanation explainRound() throws VerificationException {
        return RoundExplainer.explain(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)));
    }

    /** {@code alter} gets the block of the decision. */
    private void assertRejected(Consumer<BundleBlock.Builder> alter, String reason) throws VerificationException {
        AuditBundle.Builder bundle = BundleFormat.decode(exportRound(ROUND_ID)).toBuilder();
        bundle.getBlocksBuilderList().stream()
                .filter(block -> block.getProbeAnswersCount() > 0)
                .forEach(alter);
        assertThatThrownBy(() -> BundleVerifier.verify(getFederation(), BundleFormat.encode(bundle.build())))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(reason);
    }

    private static Command.Builder createAcknowledgement(String pledgeId) {
        return Command.newBuilder()
                .setRespondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(pledgeId)
                        .setResponse(EFFECT_RESPONSE_ACKNOWLEDGED));
    }
}
