package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointPacerTest {
    private static final long START_NANOS = -1_000;

    private final CheckpointPacer pacer = new CheckpointPacer(START_NANOS);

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
    void postponesLongerWhileAVeryLargeCheckpointIsStored() {
        pacer.addPayload(8 << 20);
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(59_999, /* storedHeight= */ 4, 2_000_000)).isFalse();
        assertThat(isDue(60_000, /* storedHeight= */ 4, 2_000_000)).isTrue();
        assertThat(isDue(6_000, /* storedHeight= */ 4, 200_000)).isTrue();
    }

    /** Passes while the fault exists: that block waits for the previous checkpoint's digest, and so does every later one. */
    @Test
    @Tag("known-issue")
    void proposesACheckpointBehindAVeryLargeOneAfterFourMebibytes() {
        pacer.onProposed(START_NANOS, 10);

        pacer.addPayload((4 << 20) - 1);
        assertThat(isDue(6_000, /* storedHeight= */ 4, 2_000_000)).isFalse();
        pacer.addPayload(1);
        assertThat(isDue(6_000, /* storedHeight= */ 4, 2_000_000)).isTrue();
    }

    @Test
    void startsATermWithoutACheckpointWhileAVeryLargeOneIsStored() {
        assertThat(isDue(0, /* storedHeight= */ 4, 2_000_000)).isFalse();
        assertThat(isDue(1, /* storedHeight= */ 10, /* pendingSourceCount= */ 0))
                .isTrue();
    }

    @Test
    void waitsUntilThePreviousCheckpointIsCertified() {
        pacer.onProposed(START_NANOS, 10);

        assertThat(isDue(9_000, /* storedHeight= */ 4, /* pendingSourceCount= */ 0))
                .isFalse();
    }

    /** The rows are no deadline, a distant one, an imminent one, one with undecided rounds, and the longest interval. */
    @ParameterizedTest
    @CsvSource({
        "2000, 0, false",
        "2000, 101500, false",
        "2000, 101499, true",
        "7999, 95000, true",
        "8000, 100000, false"
    })
    void yieldsToACommonDeadlineForABoundedTime(long elapsedMillis, long deadlineMillis, boolean expected) {
        pacer.onProposed(0, 10);

        assertThat(pacer.yieldsToDeadline(
                        Duration.ofMillis(elapsedMillis).toNanos(), /* wallMillis= */ 100_000, deadlineMillis))
                .isEqualTo(expected);
    }

    private boolean isDue(long elapsedMillis, long storedHeight) {
        return isDue(elapsedMillis, storedHeight, /* pendingSourceCount= */ 1);
    }

    private boolean isDue(long elapsedMillis, long storedHeight, long pendingSourceCount) {
        return pacer.isDue(START_NANOS + Duration.ofMillis(elapsedMillis).toNanos(), storedHeight, pendingSourceCount);
    }
}
