package dev.troth.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.troth.audit.bundle.BundleFormat;
import dev.troth.audit.bundle.BundleVerifier;
import dev.troth.audit.explain.ParticipationExplainer;
import dev.troth.audit.explain.RoundExplainer;
import dev.troth.audit.participant.ParticipantVerifier;
import dev.troth.audit.participant.VerifiedParticipation;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AuditBundle;
import dev.troth.proto.BundleBatch;
import dev.troth.proto.BundleBlock;
import dev.troth.proto.Condition;
import dev.troth.proto.Disposition;
import dev.troth.proto.MessageProof;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.ParticipantBundle;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.StreamMessage;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six rounds of {@code a} close in one block. Only {@code b} pledges, so {@code c} gets only the summaries. */
class ClosureBundleTest extends ScriptedHistory {
    private static final List<String> ROUND_IDS =
            IntStream.range(0, 6).mapToObj(index -> "a:gate-" + index).toList();
    private static final String ROUND_ID = "a:gate-2";

    ClosureBundleTest() {
        super(Rules.VERSION_6, _ -> {});
    }

    @BeforeEach
    void closeRounds() {
        organizations.forEach(organization -> organization.start(getFederation(), timeMillis));
        execute(b, createResource("plant"));
        ROUND_IDS.forEach(roundId -> execute(a, createRound(roundId, 5, 5_000)));
        deliverMessages();
        Condition unmet = Condition.newBuilder().setTotalAtLeastKw(90).build();
        for (String roundId : ROUND_IDS) {
            String name = roundId.substring(2);
            execute(
                    b,
                    createPledge(roundId, name + "-first", createTerms("b:plant", 5)),
                    createPledge(
                            roundId, name + "-unmet", createTerms("b:plant", 1).setCondition(unmet)),
                    createPledge(roundId, name + "-last", createTerms("b:plant", 2)));
        }
        deliverMessages();
        skipTo(5_000);
        skipTo(8_000);
        assertThat(listSentBatches())
                .filteredOn(batch -> batch.getSharedNumber() != 0)
                .map(OutgoingBatch::getReceiver, batch -> batch.getBatch().getMessageSizesCount())
                .containsExactly(tuple("b", 6), tuple("c", 6));
    }

    @Test
    void explainsEachPledgeFromTheParticipantsBundleAlone() throws Exception {
        VerifiedParticipation verified = ParticipantVerifier.verify(getFederation(), b.exportAsParticipant(ROUND_ID));

        assertThat(verified.disagreements()).isEmpty();
        assertThat(verified.isSettled()).isTrue();
        assertThat(ParticipationExplainer.explain(verified).getPledgesList())
                .map(PledgeExplanation::getId, PledgeExplanation::getDisposition, PledgeExplanation::getCommittedKw)
                .containsExactly(
                        tuple("b:gate-2-first", Disposition.DISPOSITION_COMMITTED, 5L),
                        tuple("b:gate-2-unmet", Disposition.DISPOSITION_CONDITION_UNMET, 0L),
                        tuple("b:gate-2-last", Disposition.DISPOSITION_COMMITTED, 2L));
        assertThat(BundleVerifier.verify(getFederation(), exportRound(ROUND_ID)).isSettled())
                .isTrue();
        assertThat(auditLogs(getOrganizations()).violations()).isEmpty();
    }

    /** A seed would let a reader test guesses about the other leaves of its batch. */
    @Test
    void disclosesNoOtherRoundAndNoSeed() throws IOException {
        for (ByteString bundle :
                List.of(exportRound(ROUND_ID), b.exportAsParticipant(ROUND_ID), c.exportAsParticipant(ROUND_ID))) {
            assertThat(bundle.toString(ISO_8859_1))
                    .contains("gate-2")
                    .doesNotContainPattern("gate-[^2]")
                    .doesNotContain(listSentBatches().stream()
                            .map(batch -> batch.getBatch().getSaltSeed().toString(ISO_8859_1))
                            .toList());
        }
    }

    @Test
    void detectsTheRemovalOfAnEntryOrOfAPledge() throws Exception {
        for (Predicate<StreamMessage> isRemoved : List.<Predicate<StreamMessage>>of(
                StreamMessage::hasClosureEntry,
                message -> message.getOffer().getName().endsWith("-last")
                        || message.getPledgeAnswer().getName().endsWith("-last")
                        || message.hasApplied())) {
            assertThat(verifyWithout(isRemoved).disagreements())
                    .anyMatch(text -> text.contains("exactly the listed accepted pledges"));
        }
    }

    /** Every member gets the same summary, so it cannot show that a member had no pledge. */
    @Test
    void doesNotAcceptASummaryAloneAsTheWholePart() throws Exception {
        VerifiedParticipation verified = verifyWithout(message -> !message.hasAnnounce() && !message.hasOutcome());

        assertThat(verified.disagreements()).isEmpty();
        assertThat(verified.isSettled()).isFalse();
        assertThat(verified.listUnprovenClaims()).contains("that the participant had no accepted pledge");
    }

    @Test
    void provesThatAMemberHadNoPledgeOnlyIfItHadNone() throws Exception {
        VerifiedParticipation bystander = ParticipantVerifier.verify(getFederation(), c.exportAsParticipant(ROUND_ID));
        VerifiedParticipation owner = verifyWithout(_ -> false);

        assertThat(bystander.certifiesNoPledge()).isTrue();
        assertThat(bystander.isSettled()).isTrue();
        assertThat(owner.certifiesNoPledge()).isFalse();
        assertThat(owner.disagreements()).isEmpty();
    }

    @Test
    void provesTheFreshnessThatADecisionOfACommonDeadlineCites() throws Exception {
        IntStream.range(0, 256).forEach(index -> execute(a, createRound("a:common-" + index, 5, 20_000)));
        deliverMessages();
        execute(b, createPledge("a:common-0", "common", createTerms("b:plant", 5)));
        deliverMessages();
        skipTo(19_000);
        skipTo(19_950);
        skipTo(20_000);
        skipTo(23_000);

        ByteString file = exportRound("a:common-0");

        assertThat(RoundExplainer.explain(BundleVerifier.verify(getFederation(), file))
                        .getTimelineList())
                .anyMatch(entry -> entry.getDescription().contains("age of the last answered probe: b "));
        AuditBundle.Builder bundle = BundleFormat.decode(file).toBuilder();
        List<BundleBlock.Builder> citing = bundle.getBlocksBuilderList().stream()
                .filter(BundleBlock.Builder::hasFreshnessStatement)
                .toList();
        assertThat(citing).hasSize(1);
        citing.getFirst().setFreshnessStatement(citing.getFirst().getProbeAnswers(0));
        assertThatThrownBy(() -> BundleVerifier.verify(getFederation(), BundleFormat.encode(bundle.build())))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("stated the freshness");
    }

    private List<OutgoingBatch> listSentBatches() {
        return a.getBlocks().stream()
                .flatMap(block -> block.getOutgoingList().stream())
                .toList();
    }

    private VerifiedParticipation verifyWithout(Predicate<StreamMessage> isRemoved)
            throws IOException, VerificationException {
        ParticipantBundle complete = BundleFormat.decodeParticipantBundle(b.exportAsParticipant(ROUND_ID));
        ParticipantBundle.Builder bundle = complete.toBuilder().clearBatches();
        for (BundleBatch batch : complete.getBatchesList()) {
            List<MessageProof> kept = batch.getMessagesList().stream()
                    .filter(proof -> !isRemoved.test(
                            Protobufs.parseTrusted(StreamMessage.parser(), proof.getMessage(), "message")))
                    .toList();
            if (!kept.isEmpty()) {
                bundle.addBatches(batch.toBuilder().clearMessages().addAllMessages(kept));
            }
        }
        return ParticipantVerifier.verify(
                getFederation(),
                BundleFormat.PARTICIPANT_FIRST_LINE.concat(bundle.build().toByteString()));
    }
}
