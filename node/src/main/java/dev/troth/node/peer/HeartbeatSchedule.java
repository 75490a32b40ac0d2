package dev.troth.node.peer;

import java.time.Duration;

/**
 * Moves every sender's heartbeats to the same multiples of the interval on the wall clock. A receiver's threads then wake
 * a few times per interval, and not once per sender. A wrong clock only loses that gain.
 */
final class HeartbeatSchedule {
    /** Timeouts are counted in ticks, so one tick differs from the interval by at most {@code 1 / SLEW_DIVISOR} of it. */
    private static final int SLEW_DIVISOR = 16;

    private HeartbeatSchedule() {}

    /** Returns the delay from a tick at {@code wallMillis} to the next one. */
    static Duration computeDelay(long wallMillis, long intervalMillis) {
        long lateMillis = Math.floorMod(wallMillis + intervalMillis / 2, intervalMillis) - intervalMillis / 2;
        long maxSlewMillis = intervalMillis / SLEW_DIVISOR;
        return Duration.ofMillis(intervalMillis - Math.clamp(lateMillis, -maxSlewMillis, maxSlewMillis));
    }
}
