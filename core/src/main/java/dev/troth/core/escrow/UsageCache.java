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
final class UsageCache implements PowerUsage {

    /** Enough for the quarter hours of a day. A miss reads every entry, unless all windows are aligned. */
    private static final int ENTRY_COUNT = 128;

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

    private final UsageTree tree;
    private final long[] entries = new long[ENTRY_COUNT * FIELD_COUNT];

    /** Every window so far has this length, and starts a multiple of it after {@link #originMillis}; or else this is 0. */
    private long alignedLengthMillis = UNKNOWN;

    private long originMillis;

    /** Takes over {@code tree}. */
    UsageCache(UsageTree tree) {
        this.tree = tree;
    }

    @Override
    public void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {

        int entry = loadEntry(window);
        entries[entry + ADDED_RESERVED_KW] += reservedKw;
        entries[entry + ADDED_PRECOMMITTED_KW] += precommittedKw;
        entries[entry + ADDED_LOCKED_KW] += lockedKw;
    }

    @Override
    public long getPeakKw(Window window, UsageLevel level) {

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

    @Override
    public void prefetchWindow(Window window, Prefetcher prefetcher) {

        int entry = getEntryIndex(window);
        prefetcher.touch(entries[entry] + entries[entry + FIELD_COUNT - 1]);
    }

    /** Returns the index of the first field of the entry for {@code window}. */
    private int loadEntry(Window window) {
        int entry = getEntryIndex(window);
        if (entries[entry + START_MILLIS] != window.getStartMillis()
                || entries[entry + END_MILLIS] != window.getEndMillis()) {
            return addEntry(window);
        }
        return entry;
    }

    private int getEntryIndex(Window window) {
        return Windows.getCacheSlot(window, ENTRY_COUNT) * FIELD_COUNT;
    }

    private int addEntry(Window window) {
        if (alignedLengthMillis == UNKNOWN) {
            alignedLengthMillis = Windows.getLengthMillis(window);
            originMillis = window.getStartMillis();
        }
        if (Windows.getLengthMillis(window) != alignedLengthMillis
                || (window.getStartMillis() - originMillis) % alignedLengthMillis != 0) {
            alignedLengthMillis = 0;
            evictOverlapping(window);
        }
        int entry = getEntryIndex(window);
        evictEntry(entry);
        entries[entry + START_MILLIS] = window.getStartMillis();
        entries[entry + END_MILLIS] = window.getEndMillis();
        Arrays.fill(entries, entry + RESERVED_PEAK_KW, entry + FIELD_COUNT, UNKNOWN);
        return entry;
    }

    private void evictOverlapping(Window window) {
        for (int entry = 0; entry < entries.length; entry += FIELD_COUNT) {
            if (entries[entry + START_MILLIS] < window.getEndMillis()
                    && window.getStartMillis() < entries[entry + END_MILLIS]) {
                evictEntry(entry);
            }
        }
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
