package dev.troth.node.peer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.VerificationException;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.SliceFragment;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    @Test
    void rejectsASliceWithMillionsOfEmptyMessagesBeforeHashingThem() {
        Slice slice = Slice.newBuilder()
                .addBatches(MessageBatch.newBuilder().addAllMessageSizes(Collections.nCopies(3_000_000, 0)))
                .build();
        SliceFragment fragment = SliceFragment.newBuilder()
                .setData(slice.toByteString())
                .setLast(true)
                .build();

        assertThatThrownBy(() -> new Subscription(1, null, null).appendFragment(fragment))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining("more than 2097152 messages");
    }
}
