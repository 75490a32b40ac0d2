package dev.troth.testkit.fault;

/** A cell whose fault lasts from {@code startNanos} to {@code endNanos}, counted from the start of the run. */
public record ScheduledCell(Cell cell, int organizationIndex, long startNanos, long endNanos) {}
