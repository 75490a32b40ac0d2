package dev.troth.testkit.workload;

import dev.troth.testkit.fault.Fault;
import java.util.List;

/**
 * Everything that one benchmark run sends and injects.
 *
 * @param pledges ascending by send time; those from {@code measureStartNanos} on are measured
 * @param faults ascending by start time, and not overlapping
 * @param primaryGroup the rounds that the headline latency describes
 */
public record Workload(
        String name,
        List<PlannedResource> resources,
        List<PlannedRound> rounds,
        List<PlannedPledge> pledges,
        List<Fault> faults,
        long measureStartNanos,
        long measureEndNanos,
        PlannedRound.Group primaryGroup) {

    public Workload withFaults(String newName, List<Fault> newFaults) {
        return new Workload(
                newName, resources, rounds, pledges, newFaults, measureStartNanos, measureEndNanos, primaryGroup);
    }

    public int getOrganizationIndex(PlannedPledge pledge) {
        return resources.get(pledge.resourceIndex()).organizationIndex();
    }

    /** Returns the index of the first pledge that is due at or after {@code nanos}. */
    public int findFirstSentAt(long nanos) {
        int low = 0;
        int high = pledges.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (pledges.get(middle).sendNanos() < nanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public boolean isMeasured(PlannedRound round) {
        return round.deadlineNanos() >= measureStartNanos && round.deadlineNanos() <= measureEndNanos;
    }

    public long getLastDeadlineNanos() {
        return rounds.stream().mapToLong(PlannedRound::deadlineNanos).max().orElse(0);
    }
}
