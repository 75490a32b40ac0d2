package dev.troth.audit;

import static dev.troth.audit.RetirementHistory.ABANDONED_ROUND;
import static dev.troth.audit.RetirementHistory.APPLIED_ROUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.history.HistoryIndexer;
import dev.troth.audit.history.HistoryQueries;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.MessageProof;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TimelineEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonmentEvidenceTest {
    private static final RetirementHistory HISTORY = new RetirementHistory();

    @Test
    void provesAnAbandonmentThatTheOutcomeFollowed() throws Exception {
        VerifiedParticipation verified = verifyBundle(decodeBundle(HISTORY.b, ABANDONED_ROUND));
        RoundExplanation explanation = ParticipationExplainer.explain(verified);

        assertThat(verified.disagreements()).isEmpty();
        assertThat(verified.findOutcome()).isNotNull();
        assertThat(explanation.getAbandoned()).isTrue();
        assertThat(explanation.getSettled()).isFalse();
        assertThat(explanation.getTimelineList()).map(TimelineEntry::getKind).containsOnlyOnce("abandoned");
        assertThat(explanation.getPledgesList())
                .filteredOn(pledge -> pledge.getId().equals("b:unanswered"))
                .map(pledge -> pledge.getRefusal().getCode())
                .containsExactly(ErrorCode.ERROR_CODE_NOT_FOUND);
    }

    @Test
    void reportsNoAbandonmentWhereTheOutcomeWasApplied() throws Exception {
        for (ParticipantBundle.Builder bundle :
                List.of(decodeBundle(HISTORY.c, ABANDONED_ROUND), decodeBundle(HISTORY.b, APPLIED_ROUND))) {
            VerifiedParticipation verified = verifyBundle(bundle);

            assertThat(verified.disagreements()).isEmpty();
            assertThat(verified.isAbandoned()).isFalse();
            assertThat(verified.isSettled()).isTrue();
        }
    }

    @Test
    void rejectsTheAbandonmentOfAnotherParticipantOrRound() throws Exception {
        for (ParticipantBundle.Builder bundle :
                List.of(decodeBundle(HISTORY.c, ABANDONED_ROUND), decodeBundle(HISTORY.b, APPLIED_ROUND))) {
            bundle.addBatches(alterAbandonment(_ -> {}));

            assertThatThrownBy(() -> verifyBundle(bundle)).hasMessageContaining("(ABANDONED) is not of round");
        }
    }

    @Test
    void rejectsAnAbandonmentThatIsNotCertified() throws Exception {
        ParticipantBundle.Builder bundle = decodeBundle(HISTORY.b, APPLIED_ROUND)
                .addBatches(alterAbandonment(message -> message.setRoundName("applied")));

        assertThatThrownBy(() -> verifyBundle(bundle)).isInstanceOf(VerificationException.class);
    }

    @Test
    void reportsACertifiedAbandonmentOfAnAppliedOutcome() throws Exception {
        BundleBatch.Builder batch = alterAbandonment(message -> message.setRoundName("applied"));
        ParticipantBundleTest.certifyMessage(batch.getMessages(0), batch.getBatchBuilder());

        assertThat(verifyBundle(decodeBundle(HISTORY.b, APPLIED_ROUND).addBatches(batch))
                        .disagreements())
                .singleElement()
                .asString()
                .contains("abandons a round whose outcome its sender applied");
    }

    @Test
    void indexesTheAbandonedRoundAndItsPledges(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("history.db");
        HistoryIndexer.updateIndex(
                file,
                HISTORY.getFederation(),
                HISTORY.b::readBlock,
                HISTORY.b.getBlocks().size());
        StringBuilder rounds = new StringBuilder();
        StringBuilder pledges = new StringBuilder();
        try (var queries = new HistoryQueries(file)) {
            queries.writeRounds(null, null, null, rounds);
            queries.writePledges(null, null, pledges);
        }

        assertThat(rounds).contains("a:abandoned,ABANDONED,", "a:applied,FINALIZED,");
        assertThat(pledges)
                .containsPattern("b:held,.*,ACCEPTED,,ABANDONED,,")
                .containsPattern("b:unanswered,.*,REFUSED,NOT_FOUND,ABANDONED,,")
                .containsPattern("b:applied,.*,COMMITTED,10,");
    }

    private static BundleBatch.Builder alterAbandonment(Consumer<StreamMessage.Builder> change) throws Exception {
        BundleBatch.Builder batch = decodeBundle(HISTORY.b, ABANDONED_ROUND).getBatchesBuilderList().stream()
                .filter(candidate -> candidate.getBatch().getReceiver().equals("b")
                        && Certificates.getTrustedHeader(candidate.getBatch().getCertificate())
                                .getOrganizationId()
                                .equals("b"))
                .findFirst()
                .orElseThrow();
        MessageProof.Builder proof = batch.getMessagesBuilder(0);
        StreamMessage.Builder message = StreamMessage.parseFrom(proof.getMessage()).toBuilder();
        change.accept(message);
        proof.setMessage(message.build().toByteString());
        return batch;
    }

    private static VerifiedParticipation verifyBundle(ParticipantBundle.Builder bundle) throws VerificationException {
        ByteString file =
                BundleFormat.PARTICIPANT_FIRST_LINE.concat(bundle.build().toByteString());
        return ParticipantVerifier.verify(HISTORY.getFederation(), file);
    }

    private static ParticipantBundle.Builder decodeBundle(ScriptedOrganization participant, String roundId)
            throws Exception {
        return BundleFormat.decodeParticipantBundle(participant.exportAsParticipant(roundId)).toBuilder();
    }
}
