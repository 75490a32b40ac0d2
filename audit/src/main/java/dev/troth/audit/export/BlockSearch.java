package dev.troth.audit.export;

import java.util.List;

/** Narrows a range of heights without parsing its blocks. */
@FunctionalInterface
public interface BlockSearch {
    /** The number of heights that an export searches at a time. */
    int RANGE_SIZE = 1024;

    /** Returns, ascending, at least the heights in the inclusive range whose blocks contain the ASCII string {@code text}. */
    List<Long> searchBlocks(long firstHeight, long lastHeight, String text);
}
