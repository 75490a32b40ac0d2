package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.MILLISECOND;
import static dev.troth.testkit.workload.WorkloadBuilder.REACHABLE_TARGET_RATIO;
import static dev.troth.testkit.workload.WorkloadBuilder.SECOND;

import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.fault.ScheduledCell;
import dev.troth.testkit.workload.PlannedRound.Group;
import dev.troth.testkit.workload.WorkloadBuilder.Interval;

/** Steady traffic throughout a {@link FaultPlan}, with the stampede or the aligned deadline of each cell. */
public final class MatrixWorkload {
    private static final long BURST_NANOS = 2 * SECOND;
    private static final int STAMPEDE_PLEDGE_COUNT = 3_000;
    private static final int ALIGNED_ROUND_COUNT = 500;
    private static final int ALIGNED_ROUND_SIZE = 6;

    // How long before the deadline the fault begins.
    private static final long STAMPEDE_LEAD_NANOS = 750 * MILLISECOND;
    private static final long ALIGNED_LEAD_NANOS = 50 * MILLISECOND;

    private MatrixWorkload() {}

    public static Workload create(Traffic traffic, FaultPlan plan) {
        var active = new Interval(0, plan.getEndNanos());
        var builder = new WorkloadBuilder(traffic, /* scarce= */ false);
        builder.addSteadyRounds(active);
        for (ScheduledCell scheduled : plan.cells()) {
            switch (scheduled.cell().phase()) {
                case STEADY -> {}
                case STAMPEDE -> addStampede(builder, scheduled, active);
                case ALIGNED -> addAlignedRounds(builder, scheduled, active);
            }
        }
        return builder.build("faults", new Interval(traffic.warmup().toNanos(), active.endNanos()), Group.STEADY);
    }

    private static void addStampede(WorkloadBuilder builder, ScheduledCell scheduled, Interval active) {
        long deadlineNanos = scheduled.startNanos() + STAMPEDE_LEAD_NANOS;
        var sendTimes = new Interval(deadlineNanos - BURST_NANOS, deadlineNanos);
        builder.addRound(
                Group.STAMPEDE, deadlineNanos, STAMPEDE_PLEDGE_COUNT, sendTimes, active, REACHABLE_TARGET_RATIO);
        builder.setHomeOfLastRound(scheduled.organizationIndex());
    }

    private static void addAlignedRounds(WorkloadBuilder builder, ScheduledCell scheduled, Interval active) {
        long deadlineNanos = scheduled.startNanos() + ALIGNED_LEAD_NANOS;
        var sendTimes = new Interval(deadlineNanos - BURST_NANOS, deadlineNanos - WorkloadBuilder.LAST_SEND_LEAD_NANOS);
        for (int index = 0; index < ALIGNED_ROUND_COUNT; index++) {
            builder.addRound(
                    Group.ALIGNED, deadlineNanos, ALIGNED_ROUND_SIZE, sendTimes, active, builder.drawTargetRatio());
        }
    }
}
