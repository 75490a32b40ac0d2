package dev.troth.node.health;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures the age of a queue's oldest item. It counts ticks, so a pause of the whole process adds nothing. */
final class BacklogMeter {
    private static final int MAX_AGE_TICKS = 400;

    /** The submitted count at each tick whose items are not all complete. */
    private final Deque<Long> submittedCounts = new ArrayDeque<>();

    /** Call it once for each tick. */
    long measureAgeNanos(long submittedCount, long completedCount) {
        if (submittedCounts.size() == MAX_AGE_TICKS) {
            submittedCounts.removeFirst();
        }
        submittedCounts.add(submittedCount);
        while (!submittedCounts.isEmpty() && submittedCounts.getFirst() <= completedCount) {
            submittedCounts.removeFirst();
        }
        return submittedCounts.size() * HealthMonitor.TICK_NANOS;
    }
}
