package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;
import java.util.Arrays;

/** A few days of usage, as the steps' values in one sorted array. An operation visits the steps in its window. */
final class UsageSteps implements PowerUsage {
    /** Up to here, visiting all steps takes about as long as one change to a {@link UsageTree}. */
    static final int MAX_STEP_COUNT = 1_024;

    // A step's fields. Its values hold until the next step, and are 0 before the first.
    private static final int TIME_MILLIS = 0;
    private static final int RESERVED_KW = 1;
    private static final int PRECOMMITTED_KW = 2;
    private static final int LOCKED_KW = 3;
    private static final int FIELD_COUNT = 4;
    private static final long[] NO_STEPS = {};

    private long[] steps = NO_STEPS;
    private int stepCount;
    // Of the first and the last step, so that a search reads only the middle of the array.
    private long firstMillis;
    private long lastMillis;

    /** Returns whether an addition could exceed {@link #MAX_STEP_COUNT}. */
    boolean isFull() {
        return stepCount + 2 > MAX_STEP_COUNT;
    }

    UsageTree toTree() {
        UsageTree tree = new UsageTree();
        for (int index = 0; index + 1 < stepCount; index++) {
            long reservedKw = getField(index, RESERVED_KW);
            tree.add(
                    getField(index, TIME_MILLIS),
                    getField(index + 1, TIME_MILLIS),
                    reservedKw,
                    getField(index, PRECOMMITTED_KW) - reservedKw,
                    getField(index, LOCKED_KW) - reservedKw);
        }
        return tree;
    }

    @Override
    public void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        int startIndex = splitStep(window.getStartMillis());
        int endIndex = splitStep(window.getEndMillis());
        for (int offset = startIndex * FIELD_COUNT; offset < endIndex * FIELD_COUNT; offset += FIELD_COUNT) {
            steps[offset + RESERVED_KW] += reservedKw;
            steps[offset + PRECOMMITTED_KW] += reservedKw + precommittedKw;
            steps[offset + LOCKED_KW] += reservedKw + lockedKw;
        }
        removeIfRedundant(endIndex);
        removeIfRedundant(startIndex);
        if (steps.length > computeLength(stepCount + stepCount / 8 + 2)) {
            steps = Arrays.copyOf(steps, computeLength(stepCount));
        }
    }

    @Override
    public long getPeakKw(Window window, UsageLevel level) {
        int field = switch (level) {
            case RESERVED -> RESERVED_KW;
            case PRECOMMITTED -> PRECOMMITTED_KW;
            case LOCKED -> LOCKED_KW;
        };
        int index = findFloorIndex(window.getStartMillis());
        long peakKw = getField(index, field);
        while (++index < stepCount && getField(index, TIME_MILLIS) < window.getEndMillis()) {
            peakKw = Math.max(peakKw, getField(index, field));
        }
        return peakKw;
    }

    @Override
    public void prefetchWindow(Window window, Prefetcher prefetcher) {
        prefetcher.touch(getField(estimateIndex(window.getStartMillis()), TIME_MILLIS));
    }

    /** Returns the last step at or before {@code timeMillis}, or -1. */
    private int findFloorIndex(long timeMillis) {
        int index = estimateIndex(timeMillis);
        while (index >= 0 && getField(index, TIME_MILLIS) > timeMillis) {
            index--;
        }
        while (index + 1 < stepCount && getField(index + 1, TIME_MILLIS) <= timeMillis) {
            index++;
        }
        return index;
    }

    /** Interpolates, which is exact for consecutive windows of one length. */
    private int estimateIndex(long timeMillis) {
        if (stepCount == 0 || timeMillis < firstMillis) {
            return -1;
        }
        return timeMillis >= lastMillis
                ? stepCount - 1
                : (int) ((timeMillis - firstMillis) * (stepCount - 1) / (lastMillis - firstMillis));
    }

    /** Returns the index of a step at exactly {@code timeMillis}, and changes no value. */
    private int splitStep(long timeMillis) {
        int floorIndex = findFloorIndex(timeMillis);
        if (floorIndex >= 0 && getField(floorIndex, TIME_MILLIS) == timeMillis) {
            return floorIndex;
        }
        if (stepCount * FIELD_COUNT == steps.length) {
            steps = Arrays.copyOf(steps, computeLength(stepCount));
        }
        int offset = (floorIndex + 1) * FIELD_COUNT;
        System.arraycopy(steps, offset, steps, offset + FIELD_COUNT, stepCount * FIELD_COUNT - offset);
        steps[offset + TIME_MILLIS] = timeMillis;
        for (int field = RESERVED_KW; field < FIELD_COUNT; field++) {
            steps[offset + field] = getField(floorIndex, field);
        }
        setStepCount(stepCount + 1);
        return floorIndex + 1;
    }

    private void removeIfRedundant(int index) {
        for (int field = RESERVED_KW; field < FIELD_COUNT; field++) {
            if (getField(index, field) != getField(index - 1, field)) {
                return;
            }
        }
        int offset = index * FIELD_COUNT;
        System.arraycopy(steps, offset + FIELD_COUNT, steps, offset, (stepCount - index - 1) * FIELD_COUNT);
        setStepCount(stepCount - 1);
    }

    private void setStepCount(int count) {
        stepCount = count;
        firstMillis = getField(0, TIME_MILLIS);
        lastMillis = getField(count - 1, TIME_MILLIS);
    }

    private long getField(int index, int field) {
        return index < 0 ? 0 : steps[index * FIELD_COUNT + field];
    }

    private static int computeLength(int count) {
        return (count + count / 8 + 2) * FIELD_COUNT;
    }
}
