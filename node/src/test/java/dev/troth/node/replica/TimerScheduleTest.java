package dev.troth.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimerScheduleTest {
    @Test
    void skipsTheTimersThatABlockInFlightFires() {
        var timers = new TimerSchedule(100, 103, 103, 110);

        assertThat(timers.findFirstAfter(99)).isEqualTo(100);
        assertThat(timers.findFirstAfter(100)).isEqualTo(103);
        assertThat(timers.findFirstAfter(103)).isEqualTo(110);
        assertThat(timers.findFirstAfter(110)).isEqualTo(Long.MAX_VALUE);
    }
}
