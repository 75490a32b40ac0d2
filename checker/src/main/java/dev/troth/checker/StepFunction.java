package dev.troth.checker;

import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.Arrays;

/** A piecewise constant function from time to kW, initially zero. It uses arrays, because it outlives the rounds. */
final class StepFunction {
    /** Ascending. Each value holds from its time until the next, and differs from the value before it. */
    private long[] timesMillis = {Long.MIN_VALUE};

    private long[] valuesKw = {0};
    private int stepCount = 1;

    void add(Window window, long kw) {
        if (window.getStartMillis() >= window.getEndMillis()) {
            return;
        }
        int startIndex = insertStep(window.getStartMillis());
        int endIndex = insertStep(window.getEndMillis());
        for (int index = startIndex; index < endIndex; index++) {
            valuesKw[index] += kw;
        }
        removeIfRedundant(endIndex);
        removeIfRedundant(startIndex);
    }

    long getValue(long timeMillis) {
        return valuesKw[findStep(timeMillis)];
    }

    /** Returns the first time after {@code timeMillis} at which the value changes, or {@code Long.MAX_VALUE}. */
    long getNextStepMillis(long timeMillis) {
        int index = findStep(timeMillis) + 1;
        return index == stepCount ? Long.MAX_VALUE : timesMillis[index];
    }

    /** Returns the integral over {@code window}, in kW milliseconds. */
    BigInteger integrate(Window window) {
        BigInteger sum = BigInteger.ZERO;
        for (long start = window.getStartMillis(); start < window.getEndMillis(); ) {
            long end = Math.min(getNextStepMillis(start), window.getEndMillis());
            sum = sum.add(BigInteger.valueOf(getValue(start)).multiply(BigInteger.valueOf(end - start)));
            start = end;
        }
        return sum;
    }

    /** Returns the index of the last step at or before {@code timeMillis}. */
    private int findStep(long timeMillis) {
        int position = Arrays.binarySearch(timesMillis, 0, stepCount, timeMillis);
        return position >= 0 ? position : -position - 2;
    }

    /** Returns the index of the step at {@code timeMillis}. */
    private int insertStep(long timeMillis) {
        int index = findStep(timeMillis);
        if (timesMillis[index] == timeMillis) {
            return index;
        }
        if (stepCount == timesMillis.length) {
            timesMillis = Arrays.copyOf(timesMillis, stepCount + stepCount / 4 + 2);
            valuesKw = Arrays.copyOf(valuesKw, timesMillis.length);
        }
        System.arraycopy(timesMillis, index, timesMillis, index + 1, stepCount - index);
        System.arraycopy(valuesKw, index, valuesKw, index + 1, stepCount - index);
        stepCount++;
        timesMillis[index + 1] = timeMillis;
        return index + 1;
    }

    private void removeIfRedundant(int index) {
        if (index > 0 && valuesKw[index] == valuesKw[index - 1]) {
            stepCount--;
            System.arraycopy(timesMillis, index + 1, timesMillis, index, stepCount - index);
            System.arraycopy(valuesKw, index + 1, valuesKw, index, stepCount - index);
        }
    }
}
