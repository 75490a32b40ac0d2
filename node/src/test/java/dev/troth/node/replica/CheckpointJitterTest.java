package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointJitterTest {
    private static final long MILLISECOND = 1_000_000;

    /** A row source takes 1 ms. The rows are a usual checkpoint, a small one, a burst and a backlog. */
    @ParameterizedTest
    @CsvSource({"100, 2000, 1500", "10, 2000, 0", "900, 2000, 0", "100, 500, 0"})
    void delaysAWriteOnlyWithinItsInterval(int sourceCount, long intervalMillis, long maxDelayMillis) {
        var jitter = new CheckpointJitter(new SplittableRandom(1));
        jitter.recordWrite(100, 100 * MILLISECOND);
        var delaysMillis = new LongSummaryStatistics();

        for (int index = 1; index <= 100; index++) {
            delaysMillis.accept(jitter.drawDelayNanos(sourceCount, index * intervalMillis * MILLISECOND) / MILLISECOND);
        }

        assertThat(delaysMillis.getMax()).isBetween(maxDelayMillis * 9 / 10, maxDelayMillis);
        assertThat(delaysMillis.getMin()).isBetween(0L, maxDelayMillis / 10);
    }
}
