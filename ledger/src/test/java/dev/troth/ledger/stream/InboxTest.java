package dev.troth.ledger.stream;

import static dev.troth.ledger.TestOrganization.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
    private final TestOrganization sender = new TestOrganization("a", 3);
    private final TestOrganization receiver = new TestOrganization("b", 3);
    private final Inbox inbox = new Inbox(InboxState.create(TestOrganization.createFederation(sender, receiver), "b"));

    @Test
    void deliversEachMessageOnceFromOverlappingSlices() {
        sender.send("b", "0", "1");
        sender.send("b", "2");
        sender.send("b", "3");

        assertThat(inbox.accept(sender.buildSlice("b", 2, 3))).isInstanceOf(SliceVerdict.Gap.class);
        assertThat(deliver(sender.buildSlice("b", 1, 1)).messages())
                .containsExactly(createMessage("0"), createMessage("1"));
        InboxState earlierState = inbox.getState();
        assertThat(deliver(sender.buildSlice("b", 1, 3)))
                .isEqualTo(new Delivery(
                        "a", 2, PackedBytes.copyOf(List.of(createMessage("2"), createMessage("3"))), 2, 0));
        assertThat(inbox.accept(sender.buildSlice("b", 2, 3))).isInstanceOf(SliceVerdict.Stale.class);
        assertThat(earlierState.getReceivedCount("a")).isEqualTo(2);
        assertThat(inbox.getState().getReceivedCount("a")).isEqualTo(4);
    }

    @Test
    void dropsAStaleSliceWithoutReadingItsCertificate() {
        sender.send("b", "0");
        Slice slice = sender.buildSlice("b", 1, 1);
        deliver(slice);
        assertThat(inbox.accept(slice.toBuilder().clearCertificate().build())).isInstanceOf(SliceVerdict.Stale.class);
    }

    @Test
    void rejectsAlteredSlicesAndStillAcceptsTheOriginal() {
        sender.send("b", "0");
        sender.send("b", "1", "2");
        sender.send("c", "0");
        Slice slice = sender.buildSlice("b", 1, 2);
        MessageBatch first = slice.getBatches(0);
        MessageBatch last = slice.getBatches(1);

        assertInvalid(
                slice.toBuilder().setBatches(0, first.toBuilder().setMessageBytes(createMessage("x"))), "streams_root");
        assertInvalid(slice.toBuilder().setBatches(0, first.toBuilder().addMessageSizes(0)), "streams_root");
        assertInvalid(slice.toBuilder().setBatches(0, first.toBuilder().addMessageSizes(1)), "message_sizes");
        assertInvalid(
                slice.toBuilder()
                        .setBatches(0, first.toBuilder().addMessageSizes(-1).addMessageSizes(1)),
                "message_sizes");
        assertInvalid(slice.toBuilder().setBatches(0, last).setBatches(1, first), "streams_root");
        assertInvalid(slice.toBuilder().removeBatches(1), "streams_root");
        assertInvalid(slice.toBuilder().setBatches(1, last.toBuilder().setAcknowledgedCount(9)), "streams_root");
        assertInvalid(slice.toBuilder().addBatches(MessageBatch.getDefaultInstance()), "no messages");
        assertInvalid(
                slice.toBuilder()
                        .setCertificate(slice.getCertificate().toBuilder().removeSignatures(0)),
                "required");
        assertInvalid(slice.toBuilder().setSender("b"), "not a peer");
        assertInvalid(sender.buildSlice("c", 3, 3).toBuilder(), "receiver is not b");
        assertInvalid(sender.buildSlice("c", 3, 3).toBuilder().setReceiver("b"), "streams_root");
        assertThat(deliver(slice).messages()).hasSize(3);
    }

    @Test
    void acceptsConsecutiveSlicesUnderTheCertificateOfTheLast() {
        sender.send("b", "0");
        sender.send("b", "1", "2");

        assertThat(Slices.join(sender.buildSlice("b", 1, 1), sender.buildSlice("b", 2, 2)))
                .isEqualTo(sender.buildSlice("b", 1, 2));
        assertThat(Slices.join(sender.buildSlice("b", 1, 1), sender.buildSlice("b", 1, 2)))
                .isNull();
    }

    @Test
    void keepsTheCertificateThatEndsAKeyEpochInASliceOfItsOwn() {
        sender.rotateKeys("b", 3);
        sender.send("b", "1");

        assertThat(Slices.join(sender.buildSlice("b", 1, 1), sender.buildSlice("b", 2, 2)))
                .isNull();
    }

    @Test
    void switchesKeysInStreamOrder() {
        sender.send("b", "0");
        sender.rotateKeys("b", 5);
        sender.send("b", "2");
        deliver(sender.buildSlice("b", 1, 1));

        assertInvalid(sender.buildSlice("b", 2, 3).toBuilder(), "key_epoch is 1, expected 0");
        deliver(sender.buildSlice("b", 2, 2));
        Slice slice = sender.buildSlice("b", 3, 3);
        BlockHeader header = Certificates.getTrustedHeader(slice.getCertificate());
        TestOrganization retiredKeys = new TestOrganization("a", 3);
        assertInvalid(
                slice.toBuilder()
                        .setCertificate(retiredKeys.certify(
                                header.toBuilder().setKeyEpoch(0).build())),
                "key_epoch is 0, expected 1");
        deliver(slice);
        assertThat(inbox.getState().getKeyHistory("a")).isEqualTo(sender.getKeyHistory());
    }

    @Test
    void learnsTheKeysOfEpochsThatEndedBeforeTheStreamBegan() {
        sender.rotateKeys("c", 3);
        sender.rotateKeys("c", 4);
        sender.send("b", "0");
        Slice slice = sender.buildSlice("b", 3, 3);

        assertInvalid(slice.toBuilder().removeKeyHistory(0), "key_epoch is 1, expected 0");
        deliver(slice);
        assertThat(inbox.getState().getKeySet("a").getMembersCount()).isEqualTo(4);
    }

    @Test
    void rejectsACertifiedKeySetThatIsInvalid() {
        sender.rotateKeys("b", 1);
        assertInvalid(sender.buildSlice("b", 1, 1).toBuilder(), "members has 1 entries");
    }

    @Test
    void reportsAForkedStreamWithBothCertificates() {
        Certificate accepted = sender.send("b", "finalized").getCertificate();
        deliver(sender.buildSlice("b", 1, 1));
        TestOrganization fork = new TestOrganization("a", 3);
        fork.send("b", "aborted");
        Certificate conflicting = fork.send("b", "next").getCertificate();

        ConflictEvidence evidence = ((SliceVerdict.Conflict) inbox.accept(fork.buildSlice("b", 2, 2))).evidence();
        assertThat(evidence.getFirst()).isEqualTo(accepted);
        assertThat(evidence.getSecond()).isEqualTo(conflicting);
        assertThat(inbox.getState().getReceivedCount("a")).isEqualTo(1);
    }

    @Test
    void reportsTwoCertificatesForOneHeight() {
        sender.send("b", "0");
        deliver(sender.buildSlice("b", 1, 1));
        sender.appendBlock(Block.getDefaultInstance(), "b", List.of("1"), header -> header.setHeight(1));
        assertThat(inbox.accept(sender.buildSlice("b", 2, 2))).isInstanceOf(SliceVerdict.Conflict.class);
    }

    @Test
    void addsANewOrganizationAndKeepsTheKeysOfAKnownOne() {
        TestOrganization joined = new TestOrganization("c", 3);
        joined.send("b", "0");
        assertInvalid(joined.buildSlice("b", 1, 1).toBuilder(), "not a peer");

        inbox.addOrganization(joined.toProto());
        inbox.addOrganization(joined.toProto().toBuilder().setId("a").build());
        deliver(joined.buildSlice("b", 1, 1));
        assertThat(inbox.getState().getKeySet("a")).isEqualTo(sender.toProto().getKeySet());
    }

    private Delivery deliver(Slice slice) {
        SliceVerdict verdict = inbox.accept(slice);
        assertThat(verdict).isInstanceOf(SliceVerdict.Accepted.class);
        return ((SliceVerdict.Accepted) verdict).delivery();
    }

    private void assertInvalid(Slice.Builder slice, String reason) {
        InboxState before = inbox.getState();
        assertThat(inbox.accept(slice.build()))
                .isInstanceOfSatisfying(
                        SliceVerdict.Invalid.class,
                        verdict -> assertThat(verdict.reason()).contains(reason));
        assertThat(inbox.getState()).isSameAs(before);
    }
}
