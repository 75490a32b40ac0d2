package dev.troth.ledger.archive;

/** Consecutive heights, including both ends. */
public record HeightRange(long firstHeight, long lastHeight) {
    public long getCount() {
        return lastHeight - firstHeight + 1;
    }
}
