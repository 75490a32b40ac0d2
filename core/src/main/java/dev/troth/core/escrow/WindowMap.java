package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.SequencedCollection;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Values by window, in the order of {@link Windows#BY_END}. A window that was used recently is found in constant time. */
final class WindowMap<T extends WindowMap.Value> {
    /** A value knows its key, so the cache needs no array of keys. */
    interface Value {
        Window getWindow();
    }

    private static final int RECENT_COUNT = 16;

    private final NavigableMap<Window, T> values = new TreeMap<>(Windows.BY_END);
    private final Function<Window, T> factory;
    /** A direct-mapped cache of {@link #values}. */
    private final @Nullable Value[] recent = new Value[RECENT_COUNT];
    /** An upper bound that only shortens searches. */
    private long longestWindowMillis;

    WindowMap(Function<Window, T> factory) {
        this.factory = factory;
    }

    @SuppressWarnings("unchecked") // Only values of type T are cached.
    T getOrCreate(Window window) {
        int slot = Windows.getCacheSlot(window, RECENT_COUNT);
        Value value = recent[slot];
        if (value == null || !Windows.isSame(value.getWindow(), window)) {
            longestWindowMillis = Math.max(longestWindowMillis, window.getEndMillis() - window.getStartMillis());
            value = values.computeIfAbsent(window, factory);
            recent[slot] = value;
        }
        return (T) value;
    }

    @Nullable
    T find(Window window) {
        return values.get(window);
    }

    void remove(Window window) {
        values.remove(window);
        recent[Windows.getCacheSlot(window, RECENT_COUNT)] = null;
    }

    /** The caller must not change the collection. */
    SequencedCollection<T> getValues() {
        return values.sequencedValues();
    }

    /** The stream is lazy, so reading its first few elements takes logarithmic time. */
    Stream<T> streamOverlapping(Window span) {
        // The view's own stream would count its elements first.
        Iterator<T> endingLater = values.tailMap(Windows.create(Long.MAX_VALUE, span.getStartMillis()), false)
                .values()
                .iterator();
        return StreamSupport.stream(
                        Spliterators.spliteratorUnknownSize(endingLater, Spliterator.ORDERED), /* parallel= */ false)
                .takeWhile(value -> value.getWindow().getEndMillis() - longestWindowMillis < span.getEndMillis())
                .filter(value -> Windows.overlap(value.getWindow(), span));
    }

    void prefetch(Window window, Prefetcher prefetcher) {
        Value value = recent[Windows.getCacheSlot(window, RECENT_COUNT)];
        prefetcher.touchReference(value == null ? null : value.getWindow());
    }
}
