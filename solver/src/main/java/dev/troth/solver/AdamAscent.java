package dev.troth.solver;

import dev.troth.core.day.Multipliers;
import java.util.Arrays;

/**
 * Updates an array of multipliers by the Adam rule, which divides each gradient by its recent magnitude. A step is relative
 * to a multiplier's size plus {@code scale}, so a scarce interval reaches a price far above the bids.
 */
final class AdamAscent {
    private final long[] multipliers;
    private final double[] values;
    private final double[] means;
    private final double[] meanSquares;

    AdamAscent(long[] multipliers) {
        this.multipliers = multipliers;
        values = Arrays.stream(multipliers).asDoubleStream().toArray();
        means = new double[values.length];
        meanSquares = new double[values.length];
    }

    /** Updates a multiplier that cannot be negative. */
    void applyGradient(int position, double gradient, double step, double scale) {
        applyGradient(
                position,
                values[position] == 0 ? Math.max(0, gradient) : gradient,
                step,
                scale,
                0,
                Multipliers.MAX_PRICE);
    }

    void applyGradient(int position, double gradient, double step, double scale, long min, long max) {
        means[position] = 0.7 * means[position] + 0.3 * gradient;
        meanSquares[position] = 0.95 * meanSquares[position] + 0.05 * gradient * gradient;
        if (meanSquares[position] < 1e-12) {
            // Subnormal numbers are slow.
            means[position] = 0;
            meanSquares[position] = 0;
            return;
        }
        double change =
                step * (scale + Math.abs(values[position])) * means[position] / Math.sqrt(meanSquares[position]);
        values[position] = Math.clamp(values[position] + change, (double) min, (double) max);
        multipliers[position] = Math.round(values[position]);
    }
}
