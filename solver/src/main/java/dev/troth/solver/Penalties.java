package dev.troth.solver;

import dev.troth.core.day.Multipliers;
import java.util.Arrays;

/** The price of each kW by which an interval misses a hard limit. It rises while the interval does, and falls otherwise. */
final class Penalties {
    private static final double RISE = 1.2;
    private static final double FALL = 0.95;
    private static final double MAX_PENALTY = 1e24;

    private final double[] minimums;
    private final double[] prices;

    Penalties(Multipliers multipliers, double priceScale) {
        minimums = new double[multipliers.intervals().length];
        Arrays.setAll(
                minimums,
                interval -> priceScale / 10
                        + (double) Math.abs(multipliers.intervals()[interval]) / (double) multipliers.bidWeight());
        prices = Arrays.stream(minimums).map(minimum -> 2 * minimum).toArray();
    }

    double getPrice(int interval) {
        return prices[interval];
    }

    void adaptPrice(int interval, boolean isViolated) {
        prices[interval] = Math.clamp(prices[interval] * (isViolated ? RISE : FALL), minimums[interval], MAX_PENALTY);
    }
}
