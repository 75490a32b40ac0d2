package dev.troth.checker;

import dev.troth.proto.PowerProfile;
import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongBinaryOperator;
import java.util.function.ObjLongConsumer;

/** An immutable function from time to kW, for the counters of pools. Each value holds from its key until the next key. */
record PowerCurve(NavigableMap<Long, Long> kwByTime) {
    static final PowerCurve ZERO = new PowerCurve(new TreeMap<>());

    static PowerCurve of(Window window, long kw) {
        return new PowerCurve(new TreeMap<>(Map.of(window.getStartMillis(), kw, window.getEndMillis(), 0L)));
    }

    static PowerCurve of(PowerProfile profile) {
        NavigableMap<Long, Long> kwByTime = new TreeMap<>();
        for (int index = 0; index < profile.getBoundariesMillisCount(); index++) {
            kwByTime.put(profile.getBoundariesMillis(index), index < profile.getKwCount() ? profile.getKw(index) : 0);
        }
        return new PowerCurve(kwByTime);
    }

    static Window createWindow(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    PowerCurve add(PowerCurve other) {
        return combine(other, Long::sum);
    }

    PowerCurve subtract(PowerCurve other) {
        return combine(other, (own, taken) -> own - taken);
    }

    PowerCurve min(PowerCurve other) {
        return combine(other, Math::min);
    }

    PowerCurve max(PowerCurve other) {
        return combine(other, Math::max);
    }

    boolean isZero() {
        return kwByTime.values().stream().allMatch(kw -> kw == 0);
    }

    boolean hasNegativeValue() {
        return kwByTime.values().stream().anyMatch(kw -> kw < 0);
    }

    long getMinKw(Window window) {
        return kwByTime.subMap(window.getStartMillis(), window.getEndMillis()).values().stream()
                .reduce(getKw(window.getStartMillis()), Math::min);
    }

    long getMaxKw(Window window) {
        return -ZERO.subtract(this).getMinKw(window);
    }

    BigInteger integrate(Window window) {
        StepFunction steps = new StepFunction();
        visitSteps(steps::add);
        return steps.integrate(window);
    }

    /** Omits the steps whose value is 0. */
    void visitSteps(ObjLongConsumer<Window> visitor) {
        kwByTime.forEach((startMillis, kw) -> {
            if (kw != 0) {
                visitor.accept(createWindow(startMillis, kwByTime.higherKey(startMillis)), kw);
            }
        });
    }

    private long getKw(long timeMillis) {
        Map.Entry<Long, Long> step = kwByTime.floorEntry(timeMillis);
        return step == null ? 0 : step.getValue();
    }

    private PowerCurve combine(PowerCurve other, LongBinaryOperator operator) {
        TreeSet<Long> times = new TreeSet<>(kwByTime.keySet());
        times.addAll(other.kwByTime.keySet());
        NavigableMap<Long, Long> result = new TreeMap<>();
        long previousKw = 0;
        for (long timeMillis : times) {
            long kw = operator.applyAsLong(getKw(timeMillis), other.getKw(timeMillis));
            if (kw != previousKw) {
                result.put(timeMillis, kw);
            }
            previousKw = kw;
        }
        return new PowerCurve(result);
    }
}
