package dev.troth.testkit.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The schedule of one run: a warm-up, a healthy baseline, and then one cell in each interval. It is a function of its
 * arguments, so the load generator and each host's injector compute it independently.
 */
public record FaultPlan(Timing timing, List<ScheduledCell> cells) {
    /** The {@code interval} runs from the start of one fault to that of the next. */
    public record Timing(Duration warmup, Duration baseline, Duration faultDuration, Duration interval) {
        public Timing {
            if (faultDuration.compareTo(Duration.ofSeconds(1)) <= 0
                    || interval.compareTo(faultDuration.plusSeconds(1)) < 0) {
                throw new IllegalArgumentException("the fault duration " + faultDuration
                        + " must exceed 1 s, and be at least 1 s shorter than the fault interval " + interval);
            }
        }

        long getStartNanos(int cellIndex) {
            return warmup.plus(baseline).plus(interval.multipliedBy(cellIndex)).toNanos();
        }
    }

    /**
     * Schedules {@code cells} in their order. The organizations that have a cell's group size take turns.
     *
     * @param groupSizes the replica count of each organization
     */
    public static FaultPlan create(List<Cell> cells, List<Integer> groupSizes, Timing timing) {
        List<ScheduledCell> scheduled = new ArrayList<>();
        Map<Integer, Integer> cellCountsBySize = new HashMap<>();
        for (Cell cell : cells) {
            int[] candidates = IntStream.range(0, groupSizes.size())
                    .filter(index -> groupSizes.get(index) == cell.groupSize())
                    .toArray();
            if (candidates.length == 0) {
                throw new IllegalArgumentException("the cell " + cell + " needs an organization of " + cell.groupSize()
                        + " replicas, but the organizations have " + groupSizes);
            }
            int turn = cellCountsBySize.merge(cell.groupSize(), 1, Integer::sum) - 1;
            long startNanos = timing.getStartNanos(scheduled.size());
            scheduled.add(new ScheduledCell(
                    cell,
                    candidates[turn % candidates.length],
                    startNanos,
                    startNanos + timing.faultDuration().toNanos()));
        }
        return new FaultPlan(timing, List.copyOf(scheduled));
    }

    public long getBaselineEndNanos() {
        return timing.getStartNanos(0);
    }

    public long getEndNanos() {
        return timing.getStartNanos(cells.size());
    }
}
