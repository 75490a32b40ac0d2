package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.ForwardedBatches;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

class CommandQueueTest {
    private static final int BLOCK_BYTES = 256 << 10;

    private final CommandQueue queue = new CommandQueue();

    @Test
    void refusesTheExcessInsteadOfDelayingItForSeconds() {
        Deque<Long> admittedMillis = new ArrayDeque<>();
        // Three times the rate of a leader that proposes a full block every 100 ms.
        for (long nowMillis = 0; nowMillis < 10_000; nowMillis += 100) {
            for (int count = 0; count < 3; count++) {
                if (offerBatch(BLOCK_BYTES, nowMillis)) {
                    admittedMillis.add(nowMillis);
                }
            }
            assertThat(queue.takeBatches(1, BLOCK_BYTES)).hasSize(1);
            assertThat(nowMillis - admittedMillis.remove()).isLessThanOrEqualTo(1_500);
        }
    }

    @Test
    void acceptsALightLoadDuringAPause() {
        assertThat(offerBatch(1_000, 0)).isTrue();
        assertThat(offerBatch(1_000, 2_000)).isTrue();
    }

    private boolean offerBatch(int byteCount, long nowMillis) {
        return queue.offer(
                ForwardedBatches.newBuilder()
                        .setTerm(1)
                        .addBatches(ByteString.copyFrom(new byte[byteCount]))
                        .build(),
                nowMillis * 1_000_000);
    }
}
