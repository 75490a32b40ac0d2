package dev.troth.core.view;

/**
 * The rounds that this home can evaluate from a common deadline on without further input. It only schedules blocks.
 *
 * @param roundCount an upper bound
 */
public record ClosingBacklog(long deadlineMillis, int roundCount) {
    public static final ClosingBacklog NONE = new ClosingBacklog(Long.MAX_VALUE, 0);
}
