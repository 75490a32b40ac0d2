package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointJitterTest {
    private static final long MILLISECOND = 1_000_000;

    /** A row source takes 1 ms. The rows are a usual checkpoint, a small one, a burst, a backlog, and three before a deadline. */
    @ParameterizedTest
    @CsvSource({
        "100, 2000, -1, 1500",
        "10, 2000, -1, 0",
        "900, 2000, -1, 0",
        "100, 500, -1, 0",
        "100, 2000, 4000, 1500",
        "100, 2000, 700, 500",
        "100, 2000, 150, 0"
    })
    void delaysAWriteOnlyWithinItsInterval(
            int sourceCount, long intervalMillis, long untilDeadlineMillis, long maxDelayMillis) {
        var jitter = new CheckpointJitter(new SplittableRandom(1));
        jitter.recordWrite(100, 100 * MILLISECOND);
        var delaysMillis = new LongSummaryStatistics();

        for (int index = 1; index <= 100; index++) {
            delaysMillis.accept(
                    jitter.drawDelayNanos(sourceCount, index * intervalMillis * MILLISECOND, untilDeadlineMillis)
                            / MILLISECOND);
        }

        assertThat(delaysMillis.getMax()).isBetween(maxDelayMillis * 9 / 10, maxDelayMillis);
        assertThat(delaysMillis.getMin()).isBetween(0L, maxDelayMillis / 10);
    }
}
