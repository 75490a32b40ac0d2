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
    void postponesCheckpointUntilPreviousOneIsStored() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(3_000, /* storedHeight= */ 4)).isFalse();
        assertThat(isDue(3_000, /* storedHeight= */ 10)).isTrue();
    }

    @Test
    void stopsPostponingAfterSixSeconds() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(5_999, /* storedHeight= */ 4)).isFalse();
        assertThat(isDue(6_000, /* storedHeight= */ 4)).isTrue();
    }

    @Test
    void yieldsToANearDeadlineForAtMostOneSecond() {
        pacer.onProposed(0, 10);

        assertThat(pacer.yieldsToDeadline(2_999_000_000L, /* distanceMillis= */ 499))
                .isTrue();
        assertThat(pacer.yieldsToDeadline(2_999_000_000L, /* distanceMillis= */ 500))
                .isFalse();
        assertThat(pacer.yieldsToDeadline(3_000_000_000L, /* distanceMillis= */ 0))
                .isFalse();
    }

    private boolean isDue(long elapsedMillis, long storedHeight) {
        return pacer.isDue(START_NANOS + Duration.ofMillis(elapsedMillis).toNanos(), storedHeight);
    }
}
