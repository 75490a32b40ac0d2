package dev.troth.testkit.workload;

import static dev.troth.testkit.workload.WorkloadBuilder.FIRST_SEND_LEAD_NANOS;
import static dev.troth.testkit.workload.WorkloadBuilder.LAST_SEND_LEAD_NANOS;
import static dev.troth.testkit.workload.WorkloadBuilder.MILLISECOND;
import static dev.troth.testkit.workload.WorkloadBuilder.REACHABLE_TARGET_RATIO;
import static dev.troth.testkit.workload.WorkloadBuilder.SECOND;

import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.workload.PlannedRound.Group;
import dev.troth.testkit.workload.WorkloadBuilder.Interval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Generates the standard workloads. The same arguments give the same workload. */
public final class Workloads {
    private static final long STAMPEDE_NANOS = 2 * SECOND;

    private Workloads() {}

    /** Skewed traffic at a constant rate. */
    public static Workload createSteady(Traffic traffic, Duration duration) {
        return createRising(traffic, duration, traffic.pledgesPerSecond(), PledgePeriod.DEFAULT);
    }

    /** Skewed traffic whose rate rises linearly over the measured time, up to {@code finalPledgesPerSecond}. */
    public static Workload createRising(
            Traffic traffic, Duration duration, int finalPledgesPerSecond, PledgePeriod period) {
        long warmupNanos = traffic.warmup().toNanos();
        Interval measured = new Interval(warmupNanos, warmupNanos + duration.toNanos());
        WorkloadBuilder builder = new WorkloadBuilder(traffic, true);
        builder.addRisingRounds(new Interval(0, measured.endNanos()), finalPledgesPerSecond, period);
        return builder.build("steady", measured, Group.STEADY);
    }

    /**
     * One round that receives all its pledges in its last 2 s, after the warm-up's rounds have closed.
     *
     * @param latePledgeCount further pledges, sent in the 250 ms after the deadline
     */
    public static Workload createStampede(Traffic traffic, int pledgeCount, int latePledgeCount) {
        long warmupNanos = traffic.warmup().toNanos();
        long startNanos = warmupNanos + FIRST_SEND_LEAD_NANOS + 250 * MILLISECOND;
        Interval measured = new Interval(startNanos, startNanos + STAMPEDE_NANOS);
        long deadlineNanos = measured.endNanos();
        WorkloadBuilder builder = new WorkloadBuilder(traffic, false);
        builder.addSteadyRounds(new Interval(0, warmupNanos));
        builder.addRound(Group.STAMPEDE, deadlineNanos, pledgeCount, measured, measured, REACHABLE_TARGET_RATIO);
        builder.addPledgesToLastRound(latePledgeCount, new Interval(deadlineNanos, deadlineNanos + 250 * MILLISECOND));
        return builder.build("stampede", measured, Group.STAMPEDE);
    }

    /**
     * Steady traffic, in the middle of which {@code roundCount} rounds close at one instant. Those rounds receive their
     * pledges before the warm-up, at {@code preloadPledgesPerSecond}.
     */
    public static Workload createAligned(
            Traffic traffic, Duration duration, int roundCount, int preloadPledgesPerSecond) {
        long preloadMillis = Math.ceilDiv(1_000L * roundCount * traffic.meanRoundSize(), preloadPledgesPerSecond);
        Interval preload = new Interval(0, preloadMillis * MILLISECOND);
        long startNanos = preload.endNanos() + traffic.warmup().toNanos();
        Interval measured = new Interval(startNanos, startNanos + duration.toNanos());
        long deadlineNanos = startNanos + Math.max(duration.toNanos() / 2, LAST_SEND_LEAD_NANOS);
        WorkloadBuilder builder = new WorkloadBuilder(traffic, true);
        builder.addSteadyRounds(new Interval(preload.endNanos(), measured.endNanos()));
        for (int index = 0; index < roundCount; index++) {
            builder.addRound(
                    Group.ALIGNED, deadlineNanos, traffic.meanRoundSize(), preload, preload, builder.drawTargetRatio());
        }
        return builder.build("aligned", measured, Group.ALIGNED);
    }

    /**
     * Schedules one fault in each {@code interval} of the measured time, starting half an interval in. The faults
     * rotate over the organizations, from the busiest.
     */
    public static List<Fault> scheduleFaults(
            Workload workload, int organizationCount, Fault.Kind kind, Duration interval, Duration duration) {
        if (!interval.isPositive()) {
            throw new IllegalArgumentException("the fault interval " + interval + " must be positive");
        }
        List<Fault> faults = new ArrayList<>();
        for (long startNanos = workload.measureStartNanos() + interval.toNanos() / 2;
                startNanos < workload.measureEndNanos();
                startNanos += interval.toNanos()) {
            faults.add(new Fault(kind, faults.size() % organizationCount, startNanos, duration));
        }
        if (faults.isEmpty()) {
            throw new IllegalArgumentException(
                    "the fault interval " + interval + " puts no fault in the measured time");
        }
        if (faults.size() > 1 && duration.compareTo(interval) >= 0) {
            throw new IllegalArgumentException(
                    "the fault duration " + duration + " must be shorter than the fault interval " + interval);
        }
        return faults;
    }
}
