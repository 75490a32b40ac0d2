package dev.troth.core.pool;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.validation.Limits;
import dev.troth.proto.PowerProfile;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/** A step function from time to kW, which is 0 before its first boundary and from its last. Immutable. */
public final class Profile {
    /** One step whose value is not 0. */
    public record Segment(Window window, long kw) {}

    public static final Profile ZERO = new Profile(new long[0]);

    /** A cumulative counter reaches it only after 100 million grants of the largest pledge. Sums of a few fit in 64 bits. */
    private static final long MAX_COUNTER_KW = 100 * Limits.MAX_TOTAL_KW;

    /** Pairs of a boundary and the value from there on. Adjacent values differ, the first is not 0, and the last is. */
    private final long[] steps;

    private Profile(long[] steps) {
        this.steps = steps;
    }

    public static Profile of(Window window, long kw) {
        return of(window.getStartMillis(), window.getEndMillis(), kw);
    }

    public static Profile of(long startMillis, long endMillis, long kw) {
        return kw == 0 ? ZERO : new Profile(new long[] {startMillis, kw, endMillis, 0});
    }

    /** Takes O(n log n) time for n boundaries. */
    public static Profile sum(List<Profile> profiles) {
        int count = profiles.size();
        if (count <= 1) {
            return count == 0 ? ZERO : profiles.getFirst();
        }
        return sum(profiles.subList(0, count / 2)).add(sum(profiles.subList(count / 2, count)));
    }

    /** Returns {@code getKw} of each interval between adjacent {@code boundaries} in which {@code mask} is not 0. */
    public static Profile sample(long[] boundaries, Profile mask, ToLongFunction<Window> getKw) {
        long[] result = new long[2 * boundaries.length];
        int length = 0;
        for (int index = 0; index < boundaries.length; index++) {
            boolean isSampled =
                    index + 1 < boundaries.length && mask.getMaxKw(boundaries[index], boundaries[index + 1]) != 0;
            long kw = isSampled ? getKw.applyAsLong(createWindow(boundaries[index], boundaries[index + 1])) : 0;
            length = appendStep(result, length, boundaries[index], kw);
        }
        return create(result, length);
    }

    /** Requires a message that {@link #requireValid} accepts. */
    public static Profile fromProto(PowerProfile message) {
        long[] steps = new long[2 * message.getBoundariesMillisCount()];
        for (int index = 0; index < message.getBoundariesMillisCount(); index++) {
            steps[2 * index] = message.getBoundariesMillis(index);
            steps[2 * index + 1] = index < message.getKwCount() ? message.getKw(index) : 0;
        }
        return create(steps, steps.length);
    }

    public static void requireValid(String field, PowerProfile message) throws InvalidMessageException {
        int count = message.getKwCount();
        boolean isValid = message.getBoundariesMillisCount() == (count == 0 ? 0 : count + 1);
        long previousMillis = -1;
        long previousKw = 0;
        for (int index = 0; isValid && index < message.getBoundariesMillisCount(); index++) {
            long timeMillis = message.getBoundariesMillis(index);
            long kw = index < count ? message.getKw(index) : 0;
            isValid = timeMillis > previousMillis
                    && timeMillis <= Limits.MAX_TIME_MILLIS
                    && kw != previousKw
                    && kw >= 0
                    && kw <= MAX_COUNTER_KW;
            previousMillis = timeMillis;
            previousKw = kw;
        }
        if (!isValid) {
            throw new InvalidMessageException(
                    field + " is not a canonical step function with values from 0 to " + MAX_COUNTER_KW + " kW");
        }
    }

    public static Window createWindow(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    public PowerProfile toProto() {
        if (isZero()) {
            return PowerProfile.getDefaultInstance();
        }
        PowerProfile.Builder message = PowerProfile.newBuilder();
        for (int offset = 0; offset < steps.length; offset += 2) {
            message.addBoundariesMillis(steps[offset]);
            if (offset + 2 < steps.length) {
                message.addKw(steps[offset + 1]);
            }
        }
        return message.build();
    }

    public boolean isZero() {
        return steps.length == 0;
    }

    public int getBoundaryCount() {
        return steps.length / 2;
    }

    public long getBoundaryMillis(int index) {
        return steps[2 * index];
    }

    /** Returns the interval from the first boundary to the last. Requires a profile that is not zero. */
    public Window getSpan() {
        return createWindow(steps[0], steps[steps.length - 2]);
    }

    public List<Segment> listSegments() {
        List<Segment> segments = new ArrayList<>(steps.length / 2);
        for (int offset = 0; offset + 2 < steps.length; offset += 2) {
            if (steps[offset + 1] != 0) {
                segments.add(new Segment(createWindow(steps[offset], steps[offset + 2]), steps[offset + 1]));
            }
        }
        return segments;
    }

    public Profile add(Profile other) {
        return isZero() ? other : other.isZero() ? this : combine(other, Long::sum);
    }

    public Profile subtract(Profile other) {
        return other.isZero() ? this : equals(other) ? ZERO : combine(other, (own, taken) -> own - taken);
    }

    /** Returns the difference where it is positive, and 0 elsewhere. Requires a profile that is not negative. */
    public Profile getExcessOver(Profile other) {
        return other.isZero() ? this : equals(other) ? ZERO : combine(other, (own, taken) -> Math.max(0, own - taken));
    }

    public Profile min(Profile other) {
        return equals(other) ? this : combine(other, Math::min);
    }

    public Profile max(Profile other) {
        return equals(other) ? this : combine(other, Math::max);
    }

    /** Returns whether this is at least {@code other} at every instant. */
    public boolean covers(Profile other) {
        return equals(other)
                || other.combine(this, (needed, own) -> needed > own ? 1 : 0).isZero();
    }

    public long getMinKw(Window window) {
        return -findPeak(window.getStartMillis(), window.getEndMillis(), -1);
    }

    public long getMaxKw(long startMillis, long endMillis) {
        return findPeak(startMillis, endMillis, 1);
    }

    /** Returns the energy in kW milliseconds, or {@link Long#MAX_VALUE} if it is larger. Requires no negative value. */
    public long integrate(long startMillis, long endMillis) {
        long kwMillis = 0;
        for (int offset = Math.max(0, findStep(startMillis));
                offset + 2 < steps.length && steps[offset] < endMillis;
                offset += 2) {
            long lengthMillis = Math.min(endMillis, steps[offset + 2]) - Math.max(startMillis, steps[offset]);
            if (steps[offset + 1] > (Long.MAX_VALUE - kwMillis) / lengthMillis) {
                return Long.MAX_VALUE;
            }
            kwMillis += steps[offset + 1] * lengthMillis;
        }
        return kwMillis;
    }

    /** Requires that {@code operator} maps two zeros to 0. */
    Profile combine(Profile other, LongBinaryOperator operator) {
        long[] second = other.steps;
        if (steps.length == 4 && second.length == 4 && steps[0] == second[0] && steps[2] == second[2]) {
            return of(steps[0], steps[2], operator.applyAsLong(steps[1], second[1]));
        }
        long[] result = new long[steps.length + second.length];
        int length = 0;
        long firstKw = 0;
        long secondKw = 0;
        int firstOffset = 0;
        int secondOffset = 0;
        while (firstOffset < steps.length || secondOffset < second.length) {
            long firstMillis = firstOffset < steps.length ? steps[firstOffset] : Long.MAX_VALUE;
            long secondMillis = secondOffset < second.length ? second[secondOffset] : Long.MAX_VALUE;
            if (firstMillis <= secondMillis) {
                firstKw = steps[firstOffset + 1];
                firstOffset += 2;
            }
            if (secondMillis <= firstMillis) {
                secondKw = second[secondOffset + 1];
                secondOffset += 2;
            }
            length = appendStep(
                    result, length, Math.min(firstMillis, secondMillis), operator.applyAsLong(firstKw, secondKw));
        }
        return create(result, length);
    }

    /** Returns the largest product of {@code sign} and a value in the interval. */
    private long findPeak(long startMillis, long endMillis, int sign) {
        int offset = findStep(startMillis);
        long peak = offset < 0 ? 0 : sign * steps[offset + 1];
        for (offset += 2; offset < steps.length && steps[offset] < endMillis; offset += 2) {
            peak = Math.max(peak, sign * steps[offset + 1]);
        }
        return peak;
    }

    /** Returns the offset of the last boundary at or before {@code timeMillis}, or -2. */
    private int findStep(long timeMillis) {
        int low = 0;
        int high = steps.length / 2;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (steps[2 * middle] <= timeMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return 2 * (low - 1);
    }

    /** Omits a step that does not change the value, and returns the new length. */
    private static int appendStep(long[] steps, int length, long timeMillis, long kw) {
        if (kw == (length == 0 ? 0 : steps[length - 1])) {
            return length;
        }
        steps[length] = timeMillis;
        steps[length + 1] = kw;
        return length + 2;
    }

    private static Profile create(long[] steps, int length) {
        return length == 0 ? ZERO : new Profile(length == steps.length ? steps : Arrays.copyOf(steps, length));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Profile profile && Arrays.equals(steps, profile.steps);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(steps);
    }

    @Override
    public String toString() {
        return Arrays.toString(steps);
    }
}
