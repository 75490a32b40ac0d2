package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.OutgoingMessages;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ApiError;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Organization;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Receipt;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every receipt here is validly signed. The checker must still reject one that says something else. */
class ReceiptCheckerTest {
    private static final String HOME = "org-01";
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

    private final Random random = new Random(1);
    private final List<SigningKey> keys =
            Stream.generate(() -> SigningKey.generate(random)).limit(3).toList();
    private final ReceiptChecker checker = new ReceiptChecker(createFederation());

    @Test
    void acceptsTheAnswerToTheSamePledge() {
        assertThatCode(() -> checker.checkAcceptance(REQUEST, certify(ACCEPTANCE)))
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
                .allSatisfy(answer -> assertThatThrownBy(() -> checker.checkAcceptance(REQUEST, certify(answer)))
                        .hasMessageContaining("does not accept pledge p1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"org-01:other", "org-03:peak"})
    void rejectsAnAnswerAboutAnotherRound(String roundId) {
        assertThatThrownBy(() -> checker.checkAcceptance(
                        REQUEST.toBuilder().setRoundId(roundId).build(), certify(ACCEPTANCE)))
                .hasMessageContaining("it is about round org-01:peak");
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
                .setStatus(RoundStatus.ROUND_STATUS_FINALIZED)
                .setCommittedKw(800)
                .setReceipt(certify(StreamMessage.newBuilder()
                        .setOutcome(Outcome.newBuilder().setSummary(summary))));
        checker.checkOutcome("org-01:peak", round.build());

        assertThatThrownBy(() -> checker.checkOutcome(
                        "org-01:peak", round.setCommittedKw(900).build()))
                .hasMessageContaining("does not certify the reported outcome");
    }

    private Receipt certify(PledgeAnswer answer) {
        return certify(StreamMessage.newBuilder().setPledgeAnswer(answer));
    }

    private Receipt certify(StreamMessage.Builder message) {
        ByteString bytes = message.setRoundName("peak").build().toByteString();
        StreamHeads heads = Outbox.create(HOME, List.of())
                .append(
                        List.of(new OutgoingMessages(HOME, 0, PackedBytes.copyOf(List.of(bytes)), 0, true)),
                        Hashes.ZERO)
                .getHeads();
        var certificate = Certificate.newBuilder()
                .setHeader(BlockHeader.newBuilder()
                        .setFederationId("grid")
                        .setOrganizationId(HOME)
                        .setHeight(1)
                        .setStreamsRoot(heads.getRoot())
                        .build()
                        .toByteString());
        for (SigningKey key : keys) {
            certificate.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(certificate.getSignaturesCount())
                    .setSignature(key.signHeader(certificate.getHeader())));
        }
        ArchivedBlock block = ArchivedBlock.newBuilder()
                .setCertificate(certificate)
                .addAllOutgoing(heads.getBatches())
                .build();
        return BlockProofs.fromArchive(block, _ -> List.of())
                .getReceipt(MessageLocation.newBuilder()
                        .setSender(HOME)
                        .setHeight(1)
                        .build());
    }

    private Federation createFederation() {
        var keySet = KeySet.newBuilder();
        for (SigningKey key : keys) {
            keySet.addMembers(Member.newBuilder()
                    .setId("replica-" + keySet.getMembersCount())
                    .setPublicKey(key.getPublicKey()));
        }
        return Federation.newBuilder()
                .setId("grid")
                .addOrganizations(Organization.newBuilder().setId(HOME).setKeySet(keySet))
                .build();
    }
}
