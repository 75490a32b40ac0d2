package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Window;
import java.util.Arrays;

/**
 * A write-back cache of a {@link UsageTree}, which answers in constant time for a window that was used recently. Markets
 * trade in consecutive windows of one length, so that is the common case.
 *
 * <p>The cached windows are disjoint. An addition to one of them therefore raises its peaks by the amount added, and
 * leaves the peaks of the others as they are. Results do not depend on what is cached.
 */
final class UsageCache {
    private static final int ENTRY_COUNT = 16;
    private static final long UNKNOWN = Long.MIN_VALUE;

    // The fields of an entry. An unused one has an empty window.
    private static final int START_MILLIS = 0;
    private static final int END_MILLIS = 1;
    // What the tree does not hold yet.
    private static final int ADDED_RESERVED_KW = 2;
    private static final int ADDED_PRECOMMITTED_KW = 3;
    private static final int ADDED_LOCKED_KW = 4;
    // For each UsageLevel, the tree's peak in the window, or UNKNOWN.
    private static final int RESERVED_PEAK_KW = 5;
    private static final int PRECOMMITTED_PEAK_KW = 6;
    private static final int LOCKED_PEAK_KW = 7;
    private static final int FIELD_COUNT = 8;

    private static final long[] NO_ENTRIES = {};

    private final UsageTree tree;
    /** Allocated by the first addition. It would be a third of the memory of a resource that has no pledge. */
    private long[] entries = NO_ENTRIES;

    /** Takes over {@code tree}. */
    UsageCache(UsageTree tree) {
        this.tree = tree;
    }

    void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        if (entries.length == 0) {
            entries = new long[ENTRY_COUNT * FIELD_COUNT];
        }
        int entry = loadEntry(window);
        entries[entry + ADDED_RESERVED_KW] += reservedKw;
        entries[entry + ADDED_PRECOMMITTED_KW] += precommittedKw;
        entries[entry + ADDED_LOCKED_KW] += lockedKw;
    }

    /** Returns the maximum in {@code window}, which must not be empty. */
    long getPeakKw(Window window, UsageLevel level) {
        if (entries.length == 0) {
            return tree.getPeakKw(window.getStartMillis(), window.getEndMillis(), level);
        }
        int entry = loadEntry(window);
        int peakIndex = entry
                + switch (level) {
                    case RESERVED -> RESERVED_PEAK_KW;
                    case PRECOMMITTED -> PRECOMMITTED_PEAK_KW;
                    case LOCKED -> LOCKED_PEAK_KW;
                };
        if (entries[peakIndex] == UNKNOWN) {
            entries[peakIndex] = tree.getPeakKw(window.getStartMillis(), window.getEndMillis(), level);
        }
        return entries[peakIndex]
                + entries[entry + ADDED_RESERVED_KW]
                + switch (level) {
                    case RESERVED -> 0;
                    case PRECOMMITTED -> entries[entry + ADDED_PRECOMMITTED_KW];
                    case LOCKED -> entries[entry + ADDED_LOCKED_KW];
                };
    }

    /** Writes every entry back to the tree, and frees their memory. */
    void releaseEntries() {
        for (int entry = 0; entry < entries.length; entry += FIELD_COUNT) {
            evictEntry(entry);
        }
        entries = NO_ENTRIES;
    }

    void prefetchWindow(Window window, Prefetcher prefetcher) {
        if (entries.length == 0) {
            return;
        }
        int entry = Windows.getCacheSlot(window, ENTRY_COUNT) * FIELD_COUNT;
        prefetcher.touch(entries[entry] + entries[entry + FIELD_COUNT - 1]);
    }

    /** Returns the index of the first field of the entry for {@code window}. */
    private int loadEntry(Window window) {
        int entry = Windows.getCacheSlot(window, ENTRY_COUNT) * FIELD_COUNT;
        if (entries[entry + START_MILLIS] != window.getStartMillis()
                || entries[entry + END_MILLIS] != window.getEndMillis()) {
            replaceEntry(entry, window);
        }
        return entry;
    }

    private void replaceEntry(int entry, Window window) {
        for (int other = 0; other < entries.length; other += FIELD_COUNT) {
            if (other == entry
                    || (entries[other + START_MILLIS] < window.getEndMillis()
                            && window.getStartMillis() < entries[other + END_MILLIS])) {
                evictEntry(other);
            }
        }
        entries[entry + START_MILLIS] = window.getStartMillis();
        entries[entry + END_MILLIS] = window.getEndMillis();
        Arrays.fill(entries, entry + RESERVED_PEAK_KW, entry + FIELD_COUNT, UNKNOWN);
    }

    private void evictEntry(int entry) {
        long reservedKw = entries[entry + ADDED_RESERVED_KW];
        long precommittedKw = entries[entry + ADDED_PRECOMMITTED_KW];
        long lockedKw = entries[entry + ADDED_LOCKED_KW];
        if (reservedKw != 0 || precommittedKw != 0 || lockedKw != 0) {
            tree.add(
                    Windows.create(entries[entry + START_MILLIS], entries[entry + END_MILLIS]),
                    reservedKw,
                    precommittedKw,
                    lockedKw);
        }
        Arrays.fill(entries, entry, entry + FIELD_COUNT, 0);
    }
}
