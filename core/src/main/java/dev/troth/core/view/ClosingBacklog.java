package dev.troth.core.view;

/**
 * This home's rounds of a common deadline that are neither decided nor parked. It only schedules blocks.
 *
 * @param isDue whether a block from the deadline on would evaluate some without further input
 */
public record ClosingBacklog(long deadlineMillis, int roundCount, boolean isDue) {
    public static final ClosingBacklog NONE = new ClosingBacklog(Long.MAX_VALUE, 0, /* isDue= */ false);
}
