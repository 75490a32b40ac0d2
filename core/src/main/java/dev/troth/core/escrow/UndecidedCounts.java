package dev.troth.core.escrow;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;

/** Counts the undecided rounds of all homes by deadline. A deadline with at least {@code minCommonCount} is common. */
public final class UndecidedCounts {
    /** Rounds that are undecided for longer after a common deadline wait for a slow peer, and not for a processor. */
    public static final long MAX_CLOSING_MILLIS = 6_000;

    /** A deadline is large from this multiple of {@code minCommonCount} on. */
    private static final int LARGE_FACTOR = 16;

    private static final class Counter {
        int roundCount;
    }

    private final int minCommonCount;
    private final Map<Long, Counter> countersByDeadline = new HashMap<>();
    private final NavigableSet<Long> commonDeadlines = new TreeSet<>();

    UndecidedCounts(int minCommonCount) {
        this.minCommonCount = minCommonCount;
    }

    void addRound(long deadlineMillis) {
        if (++countersByDeadline.computeIfAbsent(deadlineMillis, _ -> new Counter()).roundCount == minCommonCount) {
            commonDeadlines.add(deadlineMillis);
        }
    }

    void removeRound(long deadlineMillis) {
        Counter counter = getCounter(deadlineMillis);
        if (counter.roundCount-- == minCommonCount) {
            commonDeadlines.remove(deadlineMillis);
        }
        if (counter.roundCount == 0) {
            countersByDeadline.remove(deadlineMillis);
        }
    }

    /** Returns whether so many undecided rounds have this deadline that closing them takes several blocks. */
    public boolean isCommonDeadline(long deadlineMillis) {
        return commonDeadlines.contains(deadlineMillis);
    }

    /** Returns whether so many undecided rounds have this deadline that their early requests could take all of a second. */
    public boolean isLargeDeadline(long deadlineMillis) {
        return isCommonDeadline(deadlineMillis)
                && getCounter(deadlineMillis).roundCount >= (long) LARGE_FACTOR * minCommonCount;
    }

    /** Returns the first common deadline from {@code minMillis} to {@code maxMillis}. */
    public OptionalLong findCommonDeadline(long minMillis, long maxMillis) {
        Long deadlineMillis = commonDeadlines.ceiling(minMillis);
        return deadlineMillis == null || deadlineMillis > maxMillis
                ? OptionalLong.empty()
                : OptionalLong.of(deadlineMillis);
    }

    /**
     * Returns when to do work that is due at {@code dueMillis}, and that would take processors from a common deadline whose
     * outcomes are still arriving. That is at most {@link #MAX_CLOSING_MILLIS} later.
     *
     * @param arrivedCount of the undecided rounds whose outcome has arrived
     */
    public long postponePastClosing(long dueMillis, long arrivedCount) {
        Long deadlineMillis = commonDeadlines.isEmpty() ? null : commonDeadlines.floor(dueMillis);
        return deadlineMillis != null && getCounter(deadlineMillis).roundCount - arrivedCount >= minCommonCount
                ? Math.max(dueMillis, deadlineMillis + MAX_CLOSING_MILLIS)
                : dueMillis;
    }

    private Counter getCounter(long deadlineMillis) {
        return Objects.requireNonNull(countersByDeadline.get(deadlineMillis));
    }
}
