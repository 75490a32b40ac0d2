package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.ClosingBacklog;
import org.junit.jupiter.api.Test;

class ClosingPacerTest {
    private static final long DEADLINE = 1_000_000;

    private final ClosingPacer pacer = new ClosingPacer();

    @Test
    void proposesTheBlocksOfABacklogBeforeAnyIsSealed() {
        pacer.setBacklog(new ClosingBacklog(DEADLINE, 4_000, /* isDue= */ true), 10);
        assertThat(pacer.isBlockDue(DEADLINE - 1)).isFalse();

        long height = 10;
        while (pacer.isBlockDue(DEADLINE)) {
            assertThat(pacer.defersLargeSlices(DEADLINE)).isEqualTo(height > 10);
            pacer.onProposed(++height, DEADLINE);
        }

        assertThat(height).isEqualTo(14);
        assertThat(pacer.defersLargeSlices(DEADLINE)).isFalse();
    }

    @Test
    void fitsAnyBacklogIntoEightBlocksAndNeverExceedsTheLogsLimit() {
        pacer.setBacklog(new ClosingBacklog(DEADLINE, 50_000, /* isDue= */ true), 10);
        assertThat(pacer.mayExceedPipeline(DEADLINE, 16)).isFalse();

        int blockCount = 0;
        while (pacer.mayExceedPipeline(DEADLINE, 4 + blockCount)) {
            assertThat(pacer.getWork(DEADLINE)).isGreaterThan(50 * 50_000 / 8);
            pacer.onProposed(11 + blockCount++, DEADLINE);
        }

        assertThat(blockCount).isEqualTo(8);
    }

    @Test
    void letsOneBlockDecideAllRoundsThatAwaitAnswers() {
        pacer.setBacklog(new ClosingBacklog(DEADLINE, 50_000, /* isDue= */ false), 10);

        assertThat(pacer.isBlockDue(DEADLINE + 100)).isFalse();
        assertThat(pacer.getWork(DEADLINE + 100)).isGreaterThan(50 * 50_000);
    }

    @Test
    void proposesAgainIfTheSealedBlockLeftMoreRoundsThanExpected() {
        pacer.setBacklog(new ClosingBacklog(DEADLINE, 100, /* isDue= */ true), 10);
        pacer.onProposed(11, DEADLINE);
        assertThat(pacer.isBlockDue(DEADLINE)).isFalse();

        pacer.setBacklog(new ClosingBacklog(DEADLINE, 90, /* isDue= */ true), 11);

        assertThat(pacer.isBlockDue(DEADLINE + 20)).isTrue();
        assertThat(pacer.defersLargeSlices(DEADLINE + 1_499)).isTrue();
        assertThat(pacer.defersLargeSlices(DEADLINE + 1_500)).isFalse();
    }
}
