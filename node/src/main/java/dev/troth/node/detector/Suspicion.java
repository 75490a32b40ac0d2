package dev.troth.node.detector;

import java.time.Duration;

/**
 * Compares one subject's delay with that of its siblings, and integrates the excess over time (a CUSUM test). One silence is
 * suspected 100 ms after it has exceeded the allowed delay, and a smaller excess after proportionally longer.
 */
public final class Suspicion {
    private static final long MARGIN_NANOS = Duration.ofMillis(30).toNanos();
    private static final int SLOWDOWN_RATIO = 2;
    /** A larger excess counts as this, so that no single sample decides. */
    private static final double MAX_EXCESS_MILLIS = 50;

    private static final double THRESHOLD_SQUARE_MILLIS = 3_750;
    /** Once the delay is normal, a suspicion lasts for about half a second. */
    private static final double MAX_SUM_SQUARE_MILLIS = 4 * THRESHOLD_SQUARE_MILLIS;

    private double sumSquareMillis;
    private boolean suspected;

    /** Returns the delay that is no evidence of a fault, if the siblings have recently had {@code siblingDelayNanos}. */
    public static long computeAllowedDelayNanos(long siblingDelayNanos) {
        return MARGIN_NANOS + SLOWDOWN_RATIO * siblingDelayNanos;
    }

    /** @param excessNanos the delay minus the allowed one */
    void addSample(long excessNanos, long elapsedNanos) {
        double excessMillis = Math.clamp(excessNanos / 1e6, -MAX_EXCESS_MILLIS, MAX_EXCESS_MILLIS);
        sumSquareMillis = Math.clamp(sumSquareMillis + excessMillis * elapsedNanos / 1e6, 0, MAX_SUM_SQUARE_MILLIS);
        suspected = sumSquareMillis > (suspected ? 0 : THRESHOLD_SQUARE_MILLIS);
    }

    boolean isSuspected() {
        return suspected;
    }

    void clear() {
        sumSquareMillis = 0;
        suspected = false;
    }
}
