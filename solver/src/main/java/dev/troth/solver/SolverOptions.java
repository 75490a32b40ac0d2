package dev.troth.solver;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * When the solver stops. It then returns the best proposal so far.
 *
 * @param maxSteps limits the work. A step is about one visit of a pledge or an interval.
 * @param timeout limits the time. Each phase is shortened to fit it, so the result depends on the clock only if the clock
 *     is ahead of the steps.
 * @param targetGap the proven gap, relative to the cost, that is good enough
 * @param isCancelled is polled on the solver's thread
 */
public record SolverOptions(
        long maxSteps,
        Duration timeout,
        double targetGap,
        long seed,
        LongSupplier nanoClock,
        BooleanSupplier isCancelled) {
    public static final SolverOptions DEFAULT =
            new SolverOptions(200_000_000, Duration.ofSeconds(6), 0.0002, 1, System::nanoTime, () -> false);

    public SolverOptions {
        checkArgument(maxSteps > 0, "maxSteps must be positive, but is %s", maxSteps);
        checkArgument(timeout.isPositive(), "timeout must be positive, but is %s", timeout);
        checkArgument(targetGap >= 0, "targetGap must be at least 0, but is %s", targetGap);
    }

    public SolverOptions withMaxSteps(long steps) {
        return new SolverOptions(steps, timeout, targetGap, seed, nanoClock, isCancelled);
    }

    public SolverOptions withTimeout(Duration duration) {
        return new SolverOptions(maxSteps, duration, targetGap, seed, nanoClock, isCancelled);
    }

    public SolverOptions withTargetGap(double gap) {
        return new SolverOptions(maxSteps, timeout, gap, seed, nanoClock, isCancelled);
    }

    /** With a constant clock, the result is a function of the day and the other options. */
    public SolverOptions withClock(LongSupplier clock) {
        return new SolverOptions(maxSteps, timeout, targetGap, seed, clock, isCancelled);
    }

    public SolverOptions withCancellation(BooleanSupplier cancellation) {
        return new SolverOptions(maxSteps, timeout, targetGap, seed, nanoClock, cancellation);
    }
}
