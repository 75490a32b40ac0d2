package dev.troth.ledger.stream;

import static dev.troth.ledger.TestOrganization.createMessage;
import static dev.troth.ledger.TestOrganization.createMessages;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.Federation;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class SharedBatchTest {
    private final TestOrganization sender = new TestOrganization("a", 3);
    private final TestOrganization receiver = new TestOrganization("c", 3);
    private final Federation federation = TestOrganization.createFederation(sender, receiver);
    private final Inbox inbox = new Inbox(InboxState.create(federation, "c"));
    private final PackedBytes shared = createMessages(List.of("0", "1"));

    @Test
    void deliversTheSharedBatchBeforeThePrivateOne() {
        sender.send("c", "first");
        sender.sendShared(Map.of("b", shared, "c", shared));
        sender.sendShared(Map.of("c", shared, "d", shared));

        assertThat(inbox.accept(sender.buildSlice("c", 1, 3)))
                .isInstanceOfSatisfying(
                        SliceVerdict.Accepted.class,
                        accepted -> assertThat(accepted.delivery().messages())
                                .isEqualTo(createMessages(List.of("first", "0", "1", "c", "0", "1", "c"))));
    }

    @Test
    void deliversNeitherBatchWithoutTheOther() {
        ArchivedBlock block = sender.sendShared(Map.of("b", shared, "c", shared));
        Slice slice = sender.buildSlice("c", 1, 1);

        assertThat(inbox.accept(slice.toBuilder().removeBatches(1).build())).isInstanceOf(SliceVerdict.Invalid.class);
        assertThat(inbox.accept(slice.toBuilder().removeBatches(0).build())).isInstanceOf(SliceVerdict.Invalid.class);
        assertThat(inbox.accept(slice.toBuilder()
                        .removeBatches(0)
                        .setFirstSequence(2)
                        .setPreviousHash(block.getOutgoing(3).getPreviousHash())
                        .build()))
                .isInstanceOf(SliceVerdict.Gap.class);
    }

    @Test
    void sharesASeedOnlyBetweenTheReceiversOfOneInstance() {
        ArchivedBlock block =
                sender.sendShared(Map.of("b", shared, "c", createMessages(List.of("0", "1")), "d", shared));

        assertThat(block.getOutgoingList()).map(OutgoingBatch::getSharedNumber).containsExactly(1, 0, 2, 0, 1, 0);
        assertThat(block.getOutgoing(4).getMessagesRoot())
                .isEqualTo(block.getOutgoing(0).getMessagesRoot());
        assertThat(block.getOutgoingList().subList(1, 6))
                .map(outgoing -> outgoing.getBatch().getSaltSeed())
                .doesNotHaveDuplicates();
    }

    @Test
    void provesEachMessageAtTheSenderAndAtTheReceiver() throws VerificationException {
        ArchivedBlock sent = sender.sendShared(Map.of("b", shared, "c", shared));
        ArchivedBlock received = receiver.appendBlock(
                Block.newBuilder().addSlices(sender.buildSlice("c", 1, 1)).build(),
                "a",
                List.of("answer"),
                UnaryOperator.identity());

        for (BlockProofs proofs : List.of(
                BlockProofs.fromSentBatch(sent, "c", _ -> List.of()),
                BlockProofs.fromArchive(received, _ -> List.of()))) {
            for (int sequence = 0; sequence < 3; sequence++) {
                var location = MessageLocation.newBuilder().setSender("a").setSequence(sequence);
                VerifiedMessage verified = Receipts.verify(federation, proofs.getReceipt(location.build()));
                assertThat(verified.receiver()).isEqualTo("c");
                assertThat(verified.sequence()).isEqualTo(sequence);
                assertThat(verified.message().toByteString())
                        .isEqualTo(createMessage(List.of("0", "1", "c").get(sequence)));
            }
        }
    }
}
