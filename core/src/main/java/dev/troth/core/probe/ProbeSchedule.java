package dev.troth.core.probe;

/** The intervals and timeouts with which a home and the owners of its effects monitor each other. */
public final class ProbeSchedule {
    /** The longest interval within a window, until {@link #LONG_WINDOW_MILLIS} after the last start. */
    public static final long WINDOW_PROBE_INTERVAL_MILLIS = 8_000;

    /** Outages can make the measured round trip arbitrarily long, and a notice is equally late on a link that is so slow. */
    public static final long MAX_TIMEOUT_MILLIS = 3_000;

    /** Added to the time at which a probe is overdue, so that a failover of the peer marks no round. */
    public static final long FAILOVER_MILLIS = 2_000;

    private static final long MIN_PROBE_INTERVAL_MILLIS = 1_000;

    /** The interval, this round trip, the tolerance, a failover and the delay of a warning add up to less than 12 s. */
    private static final long MAX_FAST_ROUND_TRIP_MILLIS = 800;

    private static final long LONG_WINDOW_MILLIS = 4 * 3_600_000;

    /** Later, an interval is at most this part of the time since that start. */
    private static final long WINDOW_PROBE_INTERVAL_DIVISOR = 16;

    private ProbeSchedule() {}

    /**
     * Returns the longest interval at {@code elapsedMillis} after the last start, which may be negative. A long
     * {@code roundTripMillis} lengthens the timeout, so it shortens the interval.
     */
    public static long getWindowIntervalMillis(long elapsedMillis, long roundTripMillis) {
        if (elapsedMillis >= LONG_WINDOW_MILLIS) {
            return elapsedMillis / WINDOW_PROBE_INTERVAL_DIVISOR;
        }
        return roundTripMillis <= MAX_FAST_ROUND_TRIP_MILLIS
                ? WINDOW_PROBE_INTERVAL_MILLIS
                : WINDOW_PROBE_INTERVAL_MILLIS / 2;
    }

    /** Probes are due at multiples of a power of two seconds, so one block serves many peers. */
    public static long getNextProbeMillis(long lastProbeMillis, long maxIntervalMillis) {
        long intervalMillis = MIN_PROBE_INTERVAL_MILLIS
                * Long.highestOneBit(Math.max(1, maxIntervalMillis / MIN_PROBE_INTERVAL_MILLIS));
        return (lastProbeMillis / intervalMillis + 1) * intervalMillis;
    }
}
