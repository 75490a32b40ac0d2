package dev.troth.core.escrow;

import dev.troth.proto.Window;
import java.time.Instant;
import java.util.Comparator;

/** Arithmetic on half-open intervals. */
final class Windows {
    /** Puts the windows that end first at the front, from where they are pruned. */
    static final Comparator<Window> BY_END = (first, second) -> first.getEndMillis() != second.getEndMillis()
            ? Long.compare(first.getEndMillis(), second.getEndMillis())
            : Long.compare(first.getStartMillis(), second.getStartMillis());

    private Windows() {}

    static Window create(long startMillis, long endMillis) {
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(endMillis)
                .build();
    }

    /** Returns an index below {@code slotCount}, a power of 2, that differs for consecutive windows of one length. */
    static int getCacheSlot(Window window, int slotCount) {
        return (int) (window.getStartMillis() / getLengthMillis(window)) & (slotCount - 1);
    }

    /** Faster than {@link Window#equals}, which also compares unknown fields. */
    static boolean isSame(Window first, Window second) {
        return first.getStartMillis() == second.getStartMillis() && first.getEndMillis() == second.getEndMillis();
    }

    static long getOverlapMillis(Window first, Window second) {
        return Math.max(
                0,
                Math.min(first.getEndMillis(), second.getEndMillis())
                        - Math.max(first.getStartMillis(), second.getStartMillis()));
    }

    static long getLengthMillis(Window window) {
        return window.getEndMillis() - window.getStartMillis();
    }

    /** Requires windows that overlap. */
    static Window intersect(Window first, Window second) {
        return create(
                Math.max(first.getStartMillis(), second.getStartMillis()),
                Math.min(first.getEndMillis(), second.getEndMillis()));
    }

    /** Returns the smallest window that contains both. */
    static Window enclose(Window first, Window second) {
        return create(
                Math.min(first.getStartMillis(), second.getStartMillis()),
                Math.max(first.getEndMillis(), second.getEndMillis()));
    }

    static boolean contains(Window outer, Window inner) {
        return outer.getStartMillis() <= inner.getStartMillis() && inner.getEndMillis() <= outer.getEndMillis();
    }

    static boolean overlap(Window first, Window second) {
        return getOverlapMillis(first, second) > 0;
    }

    static String format(Window window) {
        return "[" + Instant.ofEpochMilli(window.getStartMillis()) + ", " + Instant.ofEpochMilli(window.getEndMillis())
                + ")";
    }
}
