package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * One resource's firm holds that outcomes have committed in full, and that their reservations still count as holds. Such a
 * conversion changes no free capacity, so it can wait until a reservation is read. No result depends on when it happens.
 */
final class CommittedHolds {
    interface Converter {
        /** Takes the hold's {@code node} in {@link PledgeLinks}. */
        void convertHold(int node, long kw);
    }

    /** Bounds the work of one read. */
    private static final int MAX_COUNT = 256;

    private static final int INITIAL_COUNT = 4;

    private static final int WINDOW_HASH = 0;
    private static final int NODE = 1;
    private static final int KW = 2;
    private static final int FIELD_COUNT = 3;

    /** In the order of the outcomes. */
    private int[] entries = new int[INITIAL_COUNT * FIELD_COUNT];

    private int length;

    int size() {
        return length / FIELD_COUNT;
    }

    boolean isFull() {
        return size() == MAX_COUNT;
    }

    void addHold(Window window, int node, long kw) {
        if (length == entries.length) {
            entries = Arrays.copyOf(entries, 4 * length);
        }
        entries[length + WINDOW_HASH] = hashWindow(window);
        entries[length + NODE] = node;
        entries[length + KW] = Math.toIntExact(kw);
        length += FIELD_COUNT;
    }

    void prefetchEnd(Prefetcher prefetcher) {
        prefetcher.touch(entries[Math.min(length, entries.length - 1)]);
    }

    void drainAll(Converter converter) {
        drainMatching(_ -> true, converter);
    }

    /** May also drain all holds of another window. */
    void drainWindow(Window window, Converter converter) {
        int windowHash = hashWindow(window);
        drainMatching(hash -> hash == windowHash, converter);
    }

    private void drainMatching(IntPredicate matchesHash, Converter converter) {
        int remainingLength = 0;
        for (int offset = 0; offset < length; offset += FIELD_COUNT) {
            if (matchesHash.test(entries[offset + WINDOW_HASH])) {
                converter.convertHold(entries[offset + NODE], entries[offset + KW]);
                continue;
            }
            if (remainingLength < offset) {
                System.arraycopy(entries, offset, entries, remainingLength, FIELD_COUNT);
            }
            remainingLength += FIELD_COUNT;
        }
        length = remainingLength;
    }

    private static int hashWindow(Window window) {
        return Long.hashCode(window.getStartMillis());
    }
}
