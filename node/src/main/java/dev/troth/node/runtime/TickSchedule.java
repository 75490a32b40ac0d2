package dev.troth.node.runtime;

/** Moves periodic tasks to the multiples of their interval on one clock, so that they share wake-ups. */
public final class TickSchedule {
    /** Timeouts are counted in ticks, so one tick differs from the interval by at most {@code 1 / SLEW_DIVISOR} of it. */
    private static final int SLEW_DIVISOR = 16;

    private TickSchedule() {}

    /** Returns the delay from a tick at {@code time} to the next one, in the unit of both arguments. */
    public static long computeDelay(long time, long interval) {
        long lateness = Math.floorMod(time + interval / 2, interval) - interval / 2;
        long maxSlew = interval / SLEW_DIVISOR;
        return interval - Math.clamp(lateness, -maxSlew, maxSlew);
    }
}
