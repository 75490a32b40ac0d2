package dev.troth.core.clearing;

import java.util.Arrays;

/** An array of longs whose writes since the last savepoint can be rolled back in time proportional to their number. */
final class UndoableArray {
    private final long[] values;
    private int[] undoIndexes = new int[16];
    private long[] undoValues = new long[16];
    private int undoCount;
    private boolean hasSavepoint;
    /** The value of {@link #undoCount} at each nested savepoint. */
    private int[] nestedUndoCounts = {};

    private int nestingDepth;

    UndoableArray(int length) {
        values = new long[length];
    }

    long get(int index) {
        return values[index];
    }

    /** Adds {@code delta} to an element and returns its new value. */
    long add(int index, long delta) {
        if (hasSavepoint) {
            if (undoCount == undoIndexes.length) {
                undoIndexes = Arrays.copyOf(undoIndexes, 2 * undoCount);
                undoValues = Arrays.copyOf(undoValues, 2 * undoCount);
            }
            undoIndexes[undoCount] = index;
            undoValues[undoCount++] = values[index];
        }
        values[index] += delta;
        return values[index];
    }

    void setSavepoint() {
        hasSavepoint = true;
        undoCount = 0;
    }

    /** Adds a savepoint inside the current ones. */
    void pushSavepoint() {
        if (nestingDepth == nestedUndoCounts.length) {
            nestedUndoCounts = Arrays.copyOf(nestedUndoCounts, 2 * nestingDepth + 16);
        }
        hasSavepoint = true;
        nestedUndoCounts[nestingDepth++] = undoCount;
    }

    /** Restores and removes the latest savepoint of {@link #pushSavepoint}. */
    void popSavepoint() {
        rollBackTo(nestedUndoCounts[--nestingDepth]);
    }

    void rollBack() {
        rollBackTo(0);
    }

    private void rollBackTo(int retainedCount) {
        while (undoCount > retainedCount) {
            undoCount--;
            values[undoIndexes[undoCount]] = undoValues[undoCount];
        }
    }
}
