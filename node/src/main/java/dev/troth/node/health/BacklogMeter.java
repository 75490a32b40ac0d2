package dev.troth.node.health;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures the age of a queue's oldest item. It counts ticks, so a pause of the whole process adds nothing. */
final class BacklogMeter {
    private static final int MAX_AGE_TICK_COUNT = 250;

    /** The submitted count at each tick whose items are not all complete. */
    private final Deque<Long> submittedCounts = new ArrayDeque<>();

    /** Call it once for each tick. */
    long measureAgeNanos(long submittedCount, long completedCount) {
        while (!submittedCounts.isEmpty()
                && (submittedCounts.getFirst() <= completedCount || submittedCounts.size() > MAX_AGE_TICK_COUNT)) {
            submittedCounts.removeFirst();
        }
        long ageNanos = submittedCounts.size() * HealthMonitor.INTERVAL.toNanos();
        submittedCounts.add(submittedCount);
        return ageNanos;
    }
}
