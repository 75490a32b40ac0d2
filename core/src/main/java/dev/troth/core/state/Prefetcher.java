package dev.troth.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads memory into the processor's cache, and has no other effect.
 *
 * <p>Consecutive inputs name unrelated actors, so handling one starts with a chain of cache misses, each of which waits
 * for the previous one. A short loop that only reads the same fields for a group of inputs lets the processor overlap the
 * chains. Java has no prefetch instruction, so the values go into a field, which keeps the compiler from removing the
 * reads. journal/fold-cost.md has the measurements.
 */
public final class Prefetcher {
    public static final int CACHE_LINE_SIZE = 64;

    /** Enough to overlap many misses, and few enough that the group stays in the first-level or second-level cache. */
    private static final int GROUP_SIZE = 64;

    @SuppressWarnings("UnusedVariable") // Only written, as explained above.
    private long sink;

    /** Returns the group of {@code items} that starts at {@code index}, or an empty list if none starts there. */
    public static <T> List<T> getGroupAt(List<T> items, int index) {
        return index % GROUP_SIZE == 0 ? items.subList(index, Math.min(items.size(), index + GROUP_SIZE)) : List.of();
    }

    public void touch(long value) {
        sink += value;
    }

    /** Loads the string and the start of its characters. */
    public void touch(String text) {
        sink += text.isEmpty() ? 0 : text.charAt(0);
    }

    /** Loads the field or array element that holds {@code reference}, and not the object. */
    public void touchReference(@Nullable Object reference) {
        sink += reference == null ? 0 : 1;
    }
}
