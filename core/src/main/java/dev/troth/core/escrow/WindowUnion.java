package dev.troth.core.escrow;

import dev.troth.proto.Window;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of instants that grows by whole windows. Each operation takes amortized logarithmic time. */
final class WindowUnion {
    /** The intervals are disjoint. */
    private final NavigableMap<Long, Long> endByStart = new TreeMap<>();

    void add(Window window) {
        long startMillis = window.getStartMillis();
        long endMillis = window.getEndMillis();
        Map.Entry<Long, Long> interval;
        while ((interval = endByStart.floorEntry(endMillis)) != null && interval.getValue() >= startMillis) {
            endByStart.remove(interval.getKey());
            startMillis = Math.min(startMillis, interval.getKey());
            endMillis = Math.max(endMillis, interval.getValue());
        }
        endByStart.put(startMillis, endMillis);
    }

    boolean overlaps(Window window) {
        Map.Entry<Long, Long> interval = endByStart.lowerEntry(window.getEndMillis());
        return interval != null && interval.getValue() > window.getStartMillis();
    }
}
