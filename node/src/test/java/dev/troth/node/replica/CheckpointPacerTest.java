package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointPacerTest {
    private static final long START_NANOS = -1_000;

    private final CheckpointPacer pacer = new CheckpointPacer();

    @Test
    void makesFirstBlockOfTermCheckpoint() {
        assertThat(isDue(0, /* storedHeight= */ 0)).isTrue();
    }

    @Test
    void waitsTwoSecondsAfterStoredCheckpoint() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(1_999, /* storedHeight= */ 10)).isFalse();
        assertThat(isDue(2_000, /* storedHeight= */ 10)).isTrue();
    }

    @Test
    void waitsTwelveTimesAsLongAsThePreviousCheckpointTook() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(250, /* storedHeight= */ 4)).isFalse();
        assertThat(isDue(2_999, /* storedHeight= */ 10)).isFalse();
        assertThat(isDue(3_000, /* storedHeight= */ 10)).isTrue();
    }

    @Test
    void stopsPostponingAfterSixSeconds() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(5_999, /* storedHeight= */ 4)).isFalse();
        assertThat(isDue(6_000, /* storedHeight= */ 4)).isTrue();
    }

    @Test
    void burstPostponesCheckpointForAtMostSixSeconds() {
        pacer.onProposed(START_NANOS, 10);
        pacer.setInBurst(true);

        assertThat(isDue(5_999, /* storedHeight= */ 10)).isFalse();
        assertThat(isDue(6_000, /* storedHeight= */ 10)).isTrue();
    }

    @Test
    void manyOutcomesOrAnUnfiredTimerStartABurst() {
        var bursts = new BurstDetector();
        bursts.recordBlock(1_000, BurstDetector.MIN_OUTCOME_COUNT - 1, 1_001);
        assertThat(bursts.isActive(1_000)).isFalse();

        bursts.recordBlock(2_000, BurstDetector.MIN_OUTCOME_COUNT, Long.MAX_VALUE);
        assertThat(bursts.isActive(2_001)).isTrue();
        assertThat(bursts.isActive(2_000 + BurstDetector.HOLD_MILLIS)).isFalse();

        bursts.recordBlock(3_000, 0, 3_000);
        assertThat(bursts.isActive(3_001)).isTrue();
    }

    private boolean isDue(long elapsedMillis, long storedHeight) {
        return pacer.isDue(START_NANOS + Duration.ofMillis(elapsedMillis).toNanos(), storedHeight);
    }
}
