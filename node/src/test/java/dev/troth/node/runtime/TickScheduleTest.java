package dev.troth.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickScheduleTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    @ParameterizedTest
    @ValueSource(longs = {100, 124, 240, 250})
    void reachesTheCommonPhaseFromAnyOtherInBoundedSteps(long intervalMillis) {
        for (long offsetMillis = 0; offsetMillis < intervalMillis; offsetMillis++) {
            long wallMillis = START_MILLIS + offsetMillis;
            for (int tick = 0; tick < 10; tick++) {
                long delayMillis = TickSchedule.computeDelay(wallMillis, intervalMillis);
                assertThat(Math.abs(delayMillis - intervalMillis)).isLessThanOrEqualTo(intervalMillis / 16);
                wallMillis += delayMillis;
            }
            assertThat(wallMillis % intervalMillis)
                    .as("offsetMillis=%d", offsetMillis)
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-2, 0, 3})
    void correctsAnEarlyOrLateTimerInOneTick(long errorMillis) {
        assertThat(TickSchedule.computeDelay(START_MILLIS + errorMillis, 100)).isEqualTo(100 - errorMillis);
    }
}
