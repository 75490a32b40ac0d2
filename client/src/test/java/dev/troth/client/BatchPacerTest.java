package dev.troth.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final long MILLISECOND = 1_000_000;

    private final BatchPacer pacer = new BatchPacer(0);

    @Test
    void quietStreamSendsEachPledgeAtOnce() {
        for (long nowNanos = 0; nowNanos < 2_000 * MILLISECOND; nowNanos += 5 * MILLISECOND) {
            assertThat(pacer.getRemainingNanos(nowNanos)).isZero();
            pacer.addBatch(nowNanos, 1);
        }
    }

    @Test
    void busyStreamWaitsForTheMaximumIntervalUntilItIsQuietAgain() {
        pacer.addBatch(0, 100_000);
        assertThat(pacer.getRemainingNanos(MILLISECOND)).isEqualTo(3 * MILLISECOND);

        pacer.addBatch(3_000 * MILLISECOND, 1);
        assertThat(pacer.getRemainingNanos(3_001 * MILLISECOND)).isZero();
    }
}
