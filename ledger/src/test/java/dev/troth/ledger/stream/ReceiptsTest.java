package dev.troth.ledger.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.Federation;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Receipt;
import dev.troth.proto.Slice;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private final TestOrganization sender = new TestOrganization("a", 3);
    private final TestOrganization receiver = new TestOrganization("b", 3);
    private final Federation federation = TestOrganization.createFederation(sender, receiver);
    private BlockProofs proofs;

    @BeforeEach
    void deliverABacklogAfterAForgedSlice() {
        sender.rotateKeys("c", 5);
        sender.send("b", "0", "1", "2");
        sender.send("b", "3");
        Slice slice = sender.buildSlice("b", 2, 3);
        Slice forged = slice.toBuilder().setBatches(0, slice.getBatches(1)).build();
        Block inputs = Block.newBuilder().addSlices(forged).addSlices(slice).build();
        ArchivedBlock block = receiver.appendBlock(inputs, "b", List.of("own"), UnaryOperator.identity());
        proofs = BlockProofs.fromArchive(
                block.toBuilder().addRejectedSliceIndexes(0).build(),
                id -> id.equals("a") ? sender.getKeyHistory() : List.of());
    }

    @Test
    void provesEachDeliveredMessageWithTheFederationFileAlone() throws Exception {
        for (int sequence : List.of(3, 0, 2, 1)) {
            VerifiedMessage verified = Receipts.verify(federation, proofs.getReceipt(createLocation("a", sequence)));
            assertThat(verified.sender()).isEqualTo("a");
            assertThat(verified.receiver()).isEqualTo("b");
            assertThat(verified.sequence()).isEqualTo(sequence);
            assertThat(verified.message().getRoundName()).isEqualTo(Integer.toString(sequence));
        }
        assertThat(proofs.getBatchProof(createLocation("a", 0))).isSameAs(proofs.getBatchProof(createLocation("a", 2)));
        assertThatThrownBy(() -> proofs.getReceipt(createLocation("a", 4))).hasMessageContaining("did not deliver");
    }

    @Test
    void provesAMessageFromAnOrganizationToItself() throws Exception {
        VerifiedMessage verified = Receipts.verify(federation, proofs.getReceipt(createLocation("b", 0)));
        assertThat(verified.message().getRoundName()).isEqualTo("own");
    }

    @Test
    void rejectsEveryChangedBit() {
        byte[] bytes = proofs.getReceipt(createLocation("a", 1)).toByteArray();
        for (int bitIndex = 0; bitIndex < bytes.length * 8; bitIndex++) {
            byte[] altered = bytes.clone();
            altered[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            assertThatThrownBy(
                            () -> Receipts.verify(
                                    federation,
                                    Protobufs.parse(Receipt.parser(), ByteString.copyFrom(altered), "receipt")),
                            "bit %d",
                            bitIndex)
                    .isInstanceOf(VerificationException.class);
        }
    }

    private static MessageLocation createLocation(String sender, long sequence) {
        return MessageLocation.newBuilder()
                .setSender(sender)
                .setSequence(sequence)
                .build();
    }
}
