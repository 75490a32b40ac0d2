package dev.troth.ledger.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.TestOrganization;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedBatchCopiesTest {
    /** The smaller block is stored without its derived hashes. */
    @ParameterizedTest
    @ValueSource(ints = {50, 5_000})
    void storesEachSharedBatchOnce(int messageCount) throws VerificationException {
        PackedBytes first = createMessages("first-", messageCount);
        PackedBytes second = createMessages("second-", messageCount);
        ArchivedBlock block = new TestOrganization("a", 3)
                .sendShared(Map.of("b", first, "c", second, "d", first, "e", second, "f", first));

        byte[] payload = new byte[RecordPayload.getMaxSize(List.of(block))];
        int size = RecordPayload.encode(List.of(block), payload);

        assertThat(size).isLessThan(first.getByteCount() + second.getByteCount() + 2 * messageCount + 1_500);
        assertThat(RecordPayload.decodeBlock(ByteString.copyFrom(payload, 0, size), 0))
                .isEqualTo(block);
        verifyContent(block);
    }

    @Test
    void rejectsAChangedOrReplacedCopy() {
        PackedBytes shared = createMessages("a-", 3);
        ArchivedBlock block = new TestOrganization("a", 3).sendShared(Map.of("b", shared, "c", shared));
        ByteString otherBytes = createMessages("b-", 3).getConcatenation();

        assertRejected(
                block,
                edited -> edited.getOutgoingBuilder(2).getBatchBuilder().setMessageBytes(otherBytes),
                "messages_root");
        assertRejected(
                block,
                edited -> edited.getOutgoingBuilder(2).getBatchBuilder().setAcknowledgedCount(9),
                "streams_root");
        assertRejected(block, edited -> edited.getOutgoingBuilder(2).setFirstSequence(1), "streams_root");
    }

    @Test
    void rejectsABlockThatLacksACopy() {
        PackedBytes shared = createMessages("a-", 3);
        ArchivedBlock block = new TestOrganization("a", 3).sendShared(Map.of("b", shared, "c", shared));

        assertRejected(block, edited -> edited.removeOutgoing(2), "streams_root");
        assertRejected(block, edited -> edited.removeOutgoing(2).removeOutgoing(0), "streams_root");
    }

    private static void assertRejected(ArchivedBlock block, Consumer<ArchivedBlock.Builder> edit, String expectedText) {
        ArchivedBlock.Builder edited = block.toBuilder();
        edit.accept(edited);
        assertThatThrownBy(() -> verifyContent(edited.build()))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedText);
    }

    private static void verifyContent(ArchivedBlock block) throws VerificationException {
        ArchivedBlocks.verifyContent(block, Certificates.getTrustedHeader(block.getCertificate()));
    }

    private static PackedBytes createMessages(String prefix, int count) {
        return TestOrganization.createMessages(
                IntStream.range(0, count).mapToObj(index -> prefix + index).toList());
    }
}
