package dev.troth.core.actor;

import java.util.Arrays;
import java.util.Objects;

/** A growable list of primitive values that keeps its array when it is cleared. Not thread-safe. */
public final class LongList {
    private static final int INITIAL_CAPACITY = 64;

    private long[] values = new long[INITIAL_CAPACITY];
    private int size;

    public void add(long value) {
        if (size == values.length) {
            values = Arrays.copyOf(values, 2 * size);
        }
        values[size++] = value;
    }

    public long get(int index) {
        return values[Objects.checkIndex(index, size)];
    }

    public int getInt(int index) {
        return Math.toIntExact(get(index));
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }
}
