package dev.troth.node.replica;

import static dev.troth.node.replica.BlockRateLimiter.INTERVAL;
import static dev.troth.node.replica.BlockRateLimiter.MAX_BURST_COUNT;
import static dev.troth.node.replica.BlockRateLimiter.MIN_SENDER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Slice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockRateLimiterTest {
    private long nowNanos = -5_000_000_000L;
    private BlockRateLimiter limiter = new BlockRateLimiter(nowNanos, /* isHostCrowded= */ false);

    @Test
    void limitsTheRateAfterABurst() {
        for (int index = 0; index < 3 * MAX_BURST_COUNT; index++) {
            assertThat(limiter.getDelayNanos(nowNanos, InputPriority.IMMEDIATE))
                    .isEqualTo(index < MAX_BURST_COUNT ? 0 : INTERVAL.toNanos());
            nowNanos += limiter.getDelayNanos(nowNanos, InputPriority.IMMEDIATE);
            proposeBlocks(1, MIN_SENDER_COUNT, /* full= */ false);
        }
    }

    @Test
    void blocksThatDidNotWaitDelayTheNextByOneInterval() {
        proposeBlocks(100, MIN_SENDER_COUNT, /* full= */ false);

        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.IMMEDIATE)).isEqualTo(INTERVAL.toNanos());
    }

    @Test
    void doesNotDelayAnOutcome() {
        proposeBlocks(100, MIN_SENDER_COUNT, /* full= */ false);

        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.OUTCOME)).isZero();
    }

    @Test
    void aCrowdedHostDelaysOnlyTheInputsThatCloseNoRound() {
        limiter = new BlockRateLimiter(nowNanos, /* isHostCrowded= */ true);
        proposeBlocks(1, MIN_SENDER_COUNT, /* full= */ false);

        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.NORMAL))
                .isEqualTo(BlockRateLimiter.CROWDED_HOST_INTERVAL.toNanos());
        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.CLOSING)).isZero();
    }

    @Test
    void doesNotDelayABacklog() {
        proposeBlocks(100, MIN_SENDER_COUNT, /* full= */ true);

        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.IMMEDIATE)).isZero();
    }

    @Test
    void doesNotLimitANarrowFederation() {
        proposeBlocks(100, MIN_SENDER_COUNT - 1, /* full= */ false);

        assertThat(limiter.getDelayNanos(nowNanos, InputPriority.IMMEDIATE)).isZero();
    }

    private void proposeBlocks(int blockCount, int senderCount, boolean full) {
        List<Slice> slices = IntStream.range(0, senderCount)
                .mapToObj(index -> Slice.newBuilder().setSender("org-" + index).build())
                .toList();
        for (int index = 0; index < blockCount; index++) {
            limiter.onProposed(nowNanos, slices, full);
        }
    }
}
