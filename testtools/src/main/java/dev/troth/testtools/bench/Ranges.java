package dev.troth.testtools.bench;

/** Checks the numeric options of the benchmarks. */
public final class Ranges {
    static final int MAX_RATE = 10_000_000;
    static final int MAX_SECONDS = 7_200;
    static final int MAX_ROUND_COUNT = 10_000_000;

    private Ranges() {}

    /** Returns {@code value}. */
    public static int requireInRange(String option, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(option + "=" + value + " must be from " + min + " to " + max);
        }
        return value;
    }
}
