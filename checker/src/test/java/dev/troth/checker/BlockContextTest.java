package dev.troth.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockContextTest {
    private static final BlockHeader HEADER =
            BlockHeader.newBuilder().setOrganizationId("own").build();
    private static final MessageBatch MALFORMED = createBatch(ByteString.fromHex("0f"));

    @Test
    void findsAnInstructionBesideAPeersMalformedMessage() throws Exception {
        var release = StreamMessage.newBuilder()
                .setRoundName("round")
                .setReleaseLocks(ReleaseLocks.newBuilder().addNumbers(1));
        var block = Block.newBuilder()
                .addSlices(Slice.newBuilder().setSender("faulty").addBatches(MALFORMED))
                .addSlices(Slice.newBuilder()
                        .setSender("home")
                        .addBatches(createBatch(release.build().toByteString())));
        var context = new BlockContext(
                DecodedBlock.decode(
                        HEADER,
                        ArchivedBlock.newBuilder()
                                .setBlock(block.build().toByteString())
                                .build()),
                new HashMap<>(),
                new RetirementModel("home", new Violations()));

        assertThat(context.delivers(StreamMessage.KindCase.RELEASE_LOCKS, createPledge(1)))
                .isTrue();
        assertThat(context.delivers(StreamMessage.KindCase.RELEASE_LOCKS, createPledge(2)))
                .isFalse();
    }

    @Test
    void rejectsAMalformedMessageOfTheOrganizationToItself() throws Exception {
        var outgoing = OutgoingBatch.newBuilder().setReceiver("own").setBatch(MALFORMED);

        assertThatThrownBy(() -> DecodedBlock.decode(
                        HEADER, ArchivedBlock.newBuilder().addOutgoing(outgoing).build()))
                .isInstanceOf(InvalidProtocolBufferException.class);
    }

    private static LocalPledge createPledge(int number) {
        var pledge = new LocalPledge(
                "pledge", "home:round", null, Window.getDefaultInstance(), PledgeTerms.getDefaultInstance(), 0);
        pledge.number = number;
        return pledge;
    }

    private static MessageBatch createBatch(ByteString message) {
        return Batches.setMessages(MessageBatch.newBuilder(), PackedBytes.copyOf(List.of(message)))
                .build();
    }
}
