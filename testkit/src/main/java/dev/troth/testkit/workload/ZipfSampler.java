package dev.troth.testkit.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws an index below {@code count} with probability proportional to 1 / (index + 1). */
final class ZipfSampler {
    private final double[] cumulativeWeights;

    ZipfSampler(int count) {
        cumulativeWeights = new double[count];
        double sum = 0;
        for (int index = 0; index < count; index++) {
            sum += 1.0 / (index + 1);
            cumulativeWeights[index] = sum;
        }
    }

    int drawIndex(RandomGenerator random) {
        int position = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return position >= 0 ? position : -(position + 1);
    }
}
