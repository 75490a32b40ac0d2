package dev.troth.solver;

import org.jspecify.annotations.Nullable;

/** The steps and the time that one phase may use. What it uses is also charged to its parent. */
final class Budget {
    private final SolverOptions options;
    private final @Nullable Budget parent;
    private final double maxSteps;
    private final long startNanos;
    private final double timeoutNanos;
    private long stepCount;

    Budget(SolverOptions options) {
        this(options, null, (double) options.maxSteps(), options.timeout().toMillis() * 1e6);
    }

    private Budget(SolverOptions options, @Nullable Budget parent, double maxSteps, double timeoutNanos) {
        this.options = options;
        this.parent = parent;
        this.maxSteps = Math.max(1, maxSteps);
        this.timeoutNanos = timeoutNanos;
        startNanos = options.nanoClock().getAsLong();
    }

    /** Returns {@code share} of what remains, with at most {@code stepLimit} steps. */
    Budget createChild(double share, double stepLimit) {
        return new Budget(
                options,
                this,
                Math.min(stepLimit, share * (maxSteps - (double) stepCount)),
                share * (timeoutNanos - getElapsedNanos()));
    }

    Budget createChild(double share) {
        return createChild(share, maxSteps);
    }

    void addSteps(long count) {
        stepCount += count;
        if (parent != null) {
            parent.addSteps(count);
        }
    }

    /**
     * Returns the used fraction of the steps, or the square of that of the time if larger, or 1 after a cancellation. The square
     * keeps the slow first iterations of a cold JVM from using up the large steps and high temperatures.
     */
    double getProgress() {
        if (timeoutNanos <= 0 || options.isCancelled().getAsBoolean()) {
            return 1;
        }
        double timeFraction = getElapsedNanos() / timeoutNanos;
        return Math.min(1, Math.max((double) stepCount / maxSteps, timeFraction * timeFraction));
    }

    boolean isExhausted() {
        return getProgress() == 1;
    }

    private double getElapsedNanos() {
        return (double) (options.nanoClock().getAsLong() - startNanos);
    }
}
