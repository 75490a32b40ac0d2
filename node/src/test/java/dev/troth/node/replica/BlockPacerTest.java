package dev.troth.node.replica;

import static dev.troth.node.replica.InputPriority.BACKGROUND;
import static dev.troth.node.replica.InputPriority.CLOSING;
import static dev.troth.node.replica.InputPriority.IMMEDIATE;
import static dev.troth.node.replica.InputPriority.NORMAL;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BlockPacerTest {
    private static final int SMALL_BLOCK_BYTES = 200;
    private static final int LARGE_BLOCK_BYTES = 200_000;

    /** The monotonic clock has an arbitrary origin. */
    private long nowNanos = -5_000_000_000L;

    private BlockPacer pacer = new BlockPacer(Duration.ZERO, nowNanos);

    @Test
    void anIdleOrganizationProposesAtOnce() {
        certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(2));

        assertThat(pacer.getDelayNanos(nowNanos, NORMAL)).isZero();
    }

    @Test
    void smallBlocksBecomeRarerWhenCertificationSlowsDown() {
        assertThat(certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(30))).isEqualTo(ofMillis(30));
        assertThat(certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(500))).isEqualTo(ofMillis(40));
        assertThat(certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(2))).isEqualTo(ofMillis(2));
    }

    @Test
    void aPauseThatDelaysEveryUncertifiedBlockDoesNotLengthenTheInterval() {
        certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(2));
        certifyBlocks(4, SMALL_BLOCK_BYTES, ofMillis(200));

        assertThat(certifyBlocks(1, SMALL_BLOCK_BYTES, ofMillis(2))).isEqualTo(ofMillis(2));
    }

    @Test
    void atFullLoadTheIntervalDoesNotDependOnTheLatency() {
        assertThat(certifyBlocks(100, LARGE_BLOCK_BYTES, ofMillis(2))).isEqualTo(ofMillis(6));
        assertThat(certifyBlocks(100, LARGE_BLOCK_BYTES, ofMillis(40))).isEqualTo(ofMillis(6));
    }

    @Test
    void theConfiguredMinimumAppliesToBlocksThatAreNotFull() {
        pacer = new BlockPacer(ofMillis(25), nowNanos);
        assertThat(certifyBlocks(20, SMALL_BLOCK_BYTES, ofMillis(2))).isEqualTo(ofMillis(25));

        pacer.onProposed(nowNanos, LARGE_BLOCK_BYTES, /* full= */ true);

        assertThat(pacer.getDelayNanos(nowNanos, NORMAL)).isZero();
    }

    @Test
    void fasterBlocksDoNotBecomeMoreFrequentUnderModerateLoad() {
        assertThat(certifyBlocks(100, 2_000, ofMillis(6))).isEqualTo(ofMillis(10));
        assertThat(certifyBlocks(100, 2_000, ofMillis(2))).isEqualTo(ofMillis(10));
        pacer.onProposed(nowNanos, 2_000, /* full= */ false);
        assertThat(getDelay(IMMEDIATE)).isZero();
    }

    @Test
    void aHigherPriorityWaitsLess() {
        certifyBlocks(20, 0, ofMillis(4));

        pacer.onProposed(nowNanos, 0, /* full= */ false);

        assertThat(getDelay(IMMEDIATE)).isZero();
        assertThat(getDelay(CLOSING)).isEqualTo(ofMillis(2));
        assertThat(getDelay(NORMAL)).isEqualTo(ofMillis(4));
        assertThat(getDelay(BACKGROUND)).isEqualTo(ofMillis(25));
    }

    @Test
    void immediateInputsWaitAtFullLoadOnlyAfterABurst() {
        certifyBlocks(100, LARGE_BLOCK_BYTES, ofMillis(2));
        pacer.onProposed(nowNanos, LARGE_BLOCK_BYTES, /* full= */ false);

        for (int blockCount = 0; blockCount < 40; blockCount++) {
            assertThat(getDelay(IMMEDIATE)).isEqualTo(ofMillis(blockCount <= 16 ? 0 : 6));
            nowNanos += getDelay(IMMEDIATE).toNanos();
            pacer.recordImmediateBlock(nowNanos);
            pacer.onProposed(nowNanos, LARGE_BLOCK_BYTES, /* full= */ false);
        }
    }

    @Test
    void noPriorityShortensTheConfiguredMinimum() {
        pacer = new BlockPacer(ofMillis(30), nowNanos);
        pacer.onProposed(nowNanos, SMALL_BLOCK_BYTES, /* full= */ false);
        assertThat(getDelay(IMMEDIATE)).isEqualTo(ofMillis(30));
    }

    @Test
    void fullLoadAllowsTwiceAsManyUncertifiedBlocks() {
        assertThat(fillPipeline(SMALL_BLOCK_BYTES)).isEqualTo(4);
        pacer.setUncertifiedCount(0, nowNanos);
        assertThat(fillPipeline(LARGE_BLOCK_BYTES)).isEqualTo(8);
    }

    /** Proposes and certifies one block at a time, and returns the interval after the last. */
    private Duration certifyBlocks(int blockCount, int blockBytes, Duration latency) {
        long intervalNanos = 0;
        for (int index = 0; index < blockCount; index++) {
            nowNanos += pacer.getDelayNanos(nowNanos, NORMAL);
            pacer.onProposed(nowNanos, blockBytes, /* full= */ false);
            intervalNanos = pacer.getDelayNanos(nowNanos, NORMAL);
            nowNanos += latency.toNanos();
            pacer.setUncertifiedCount(0, nowNanos);
        }
        return Duration.ofNanos(intervalNanos);
    }

    private Duration getDelay(InputPriority priority) {
        return Duration.ofNanos(pacer.getDelayNanos(nowNanos, priority));
    }

    private int fillPipeline(int blockBytes) {
        int blockCount = 0;
        for (; !pacer.isPipelineFull(); blockCount++) {
            pacer.onProposed(nowNanos, blockBytes, /* full= */ false);
        }
        return blockCount;
    }
}
