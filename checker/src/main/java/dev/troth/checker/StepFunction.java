package dev.troth.checker;

import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A piecewise constant function from time to kW, initially zero. */
final class StepFunction {
    /** Each value holds from its key until the next key. */
    private final NavigableMap<Long, Long> steps = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    void add(Window window, long kw) {
        steps.putIfAbsent(window.getStartMillis(), getValue(window.getStartMillis()));
        steps.putIfAbsent(window.getEndMillis(), getValue(window.getEndMillis()));
        for (Map.Entry<Long, Long> step :
                steps.subMap(window.getStartMillis(), window.getEndMillis()).entrySet()) {
            step.setValue(step.getValue() + kw);
        }
    }

    long getValue(long timeMillis) {
        return steps.floorEntry(timeMillis).getValue();
    }

    /** Returns the first time after {@code timeMillis} at which the value may change, or {@code Long.MAX_VALUE}. */
    long getNextStepMillis(long timeMillis) {
        Long next = steps.higherKey(timeMillis);
        return next == null ? Long.MAX_VALUE : next;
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
}
