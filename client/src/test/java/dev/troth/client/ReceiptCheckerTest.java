package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.Abandoned;
import dev.troth.proto.ApiError;
import dev.troth.proto.DayResult;
import dev.troth.proto.Escrow;
import dev.troth.proto.Organization;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Receipt;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every receipt here is validly signed. The checker must still reject one that says something else. */
class ReceiptCheckerTest {
    private static final PledgeTerms TERMS =
            PledgeTerms.newBuilder().setResource("org-02:battery").setKw(40_000).build();
    private static final SubmitPledgeRequest REQUEST = SubmitPledgeRequest.newBuilder()
            .setRoundId("org-01:peak")
            .setName("p1")
            .setTerms(TERMS)
            .build();
    private static final PledgeAnswer ACCEPTANCE = PledgeAnswer.newBuilder()
            .setName("p1")
            .setTerms(TERMS.toBuilder().setEscrow(Escrow.ESCROW_FIRM))
            .setNumber(1)
            .build();

    private final FakeHome home = new FakeHome();
    private final ReceiptChecker checker = new ReceiptChecker(home.createFederation(), "org-01");

    @Test
    void acceptsTheAnswerToTheSamePledge() {
        assertThatCode(() -> checker.checkAcceptance(REQUEST, home.certify(ACCEPTANCE)))
                .doesNotThrowAnyException();
    }

    @Test
    void rejectsTheAnswerToAnotherPledgeOrOtherTerms() {
        List<PledgeAnswer> answers = List.of(
                ACCEPTANCE.toBuilder().setName("p2").build(),
                ACCEPTANCE.toBuilder().setTerms(TERMS.toBuilder().setKw(41_000)).build(),
                ACCEPTANCE.toBuilder()
                        .setTerms(TERMS.toBuilder().setEscrow(Escrow.ESCROW_SHARED))
                        .build(),
                ACCEPTANCE.toBuilder().setRefusal(ApiError.getDefaultInstance()).build());

        assertThat(answers)
                .allSatisfy(answer -> assertThatThrownBy(() -> checker.checkAcceptance(REQUEST, home.certify(answer)))
                        .hasMessageContaining("does not accept pledge p1"));
    }

    @ParameterizedTest
    @CsvSource({"org-01:other, it is about round org-01:peak", "org-03:peak, does not list its home"})
    void rejectsAnAnswerAboutAnotherRound(String roundId, String expectedReason) {
        assertThatThrownBy(() -> checker.checkAcceptance(
                        REQUEST.toBuilder().setRoundId(roundId).build(), home.certify(ACCEPTANCE)))
                .hasMessageContaining(expectedReason);
    }

    @Test
    void rejectsAnAcceptanceWithoutAReceipt() {
        assertThatThrownBy(() -> checker.checkAcceptance(REQUEST, null)).hasMessageContaining("missing");
    }

    @Test
    void rejectsAnOutcomeThatDiffersFromItsReceipt() {
        var summary = OutcomeSummary.newBuilder()
                .setStatus(RoundStatus.ROUND_STATUS_FINALIZED)
                .setCommittedKw(800);
        Round.Builder round = Round.newBuilder()
                .setId("org-01:peak")
                .setStatus(RoundStatus.ROUND_STATUS_FINALIZED)
                .setCommittedKw(800)
                .setReceipt(home.certify(StreamMessage.newBuilder()
                        .setOutcome(Outcome.newBuilder().setSummary(summary))));
        checker.checkOutcome("org-01:peak", round.build());

        assertThatThrownBy(() -> checker.checkOutcome(
                        "org-01:peak", round.setCommittedKw(900).build()))
                .hasMessageContaining("does not certify the reported outcome");
    }

    @Test
    void rejectsADayThatDiffersFromItsReceipt() {
        var day = DayResult.newBuilder().setCost("90").setLowerBound("80").addCommittedKw(5);
        var summary = OutcomeSummary.newBuilder().setStatus(RoundStatus.ROUND_STATUS_FINALIZED);
        Round round = Round.newBuilder()
                .setId("org-01:peak")
                .setStatus(RoundStatus.ROUND_STATUS_FINALIZED)
                .setDay(day)
                .setReceipt(home.certify(StreamMessage.newBuilder()
                        .setOutcome(Outcome.newBuilder().setSummary(summary).setDay(day))))
                .build();
        checker.checkOutcome("org-01:peak", round);

        assertThat(List.of(round.toBuilder().clearDay(), round.toBuilder().setDay(day.setLowerBound("90"))))
                .allSatisfy(forged -> assertThatThrownBy(() -> checker.checkOutcome("org-01:peak", forged.build()))
                        .hasMessageContaining("does not certify the reported outcome"));
    }

    @Test
    void acceptsOnlyTheAbandonmentThatItsOwnOrganizationCertified() {
        var abandoned =
                Abandoned.newBuilder().setHomeId("org-02").setTimeMillis(7).build();
        Round round = createAbandonedRound(abandoned);
        checker.checkOutcome("org-02:peak", round);

        assertThat(List.of(
                        round.toBuilder().clearReceipt().build(),
                        round.toBuilder().setReceipt(home.certify(ACCEPTANCE)).build(),
                        round.toBuilder().setCommittedKw(1).build(),
                        round.toBuilder()
                                .setStatus(RoundStatus.ROUND_STATUS_ABORTED)
                                .build(),
                        createAbandonedRound(
                                abandoned.toBuilder().setHomeId("org-03").build()),
                        createAbandonedRound(
                                abandoned.toBuilder().setOutcomeKnown(true).build())))
                .allSatisfy(forged -> assertThatThrownBy(() -> checker.checkOutcome("org-02:peak", forged))
                        .isInstanceOf(InvalidReceiptException.class));
        assertThatThrownBy(
                        () -> new ReceiptChecker(home.createFederation(), "org-04").checkOutcome("org-02:peak", round))
                .hasMessageContaining("it is from org-01, not from org-04");
    }

    @Test
    void learnsOnlyTheMemberWhoseAdmissionItsOwnOrganizationCertified() {
        Receipt admission = home.certify(
                StreamMessage.newBuilder().setAdmitted(Organization.newBuilder().setId("org-03")));

        assertThatThrownBy(() -> checker.addAdmittedMember("org-04", admission))
                .hasMessageContaining("does not certify that admission");
        assertThatThrownBy(() ->
                        new ReceiptChecker(home.createFederation(), "org-02").addAdmittedMember("org-03", admission))
                .hasMessageContaining("it is from org-01, not from org-02");
        assertThat(checker.checkVerifiable("org-03:peak")).isNotNull();

        checker.addAdmittedMember("org-03", admission);

        assertThat(checker.checkVerifiable("org-03:peak")).isNull();
    }

    private Round createAbandonedRound(Abandoned abandoned) {
        return Round.newBuilder()
                .setId("org-02:peak")
                .setStatus(RoundStatus.ROUND_STATUS_ABANDONED)
                .setDecidedAtMillis(7)
                .setReceipt(home.certify(StreamMessage.newBuilder().setAbandoned(abandoned)))
                .build();
    }
}
