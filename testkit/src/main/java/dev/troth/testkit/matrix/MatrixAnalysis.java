package dev.troth.testkit.matrix;

import dev.troth.proto.ErrorCode;
import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.fault.MachineFault;
import dev.troth.testkit.fault.ScheduledCell;
import dev.troth.testkit.load.Latencies;
import dev.troth.testkit.load.RunRecord;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Computes each cell's figures from the record of a run. A pledge belongs to the window of its intended send time, and
 * a round to that of its deadline. Latencies cover only what crosses organizations, since local traffic would dilute
 * most faults.
 */
public final class MatrixAnalysis {
    /** A request that is this old when a fault begins has already missed the limit, so older ones belong to the previous cell. */
    private static final long LIMIT_NANOS = CellResult.LATENCY_LIMIT.toNanos();

    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The half-open interval [startNanos, endNanos). */
    private record Interval(long startNanos, long endNanos) {}

    private final FaultPlan plan;
    private final Workload workload;
    private final RunRecord record;
    private final List<BitSet> participantsByRound;
    private final double healthyReplyP99Millis;
    private final double healthyEffectP99Millis;

    public MatrixAnalysis(FaultPlan plan, Workload workload, RunRecord record) {
        this.plan = plan;
        this.workload = workload;
        this.record = record;
        this.participantsByRound = listParticipants(workload, record);
        // The control cells spread the healthy sample over the run. Pooled, one stall in them would raise the limit.
        List<Interval> healthy = Stream.concat(
                        Stream.of(new Interval(workload.measureStartNanos(), plan.getBaselineEndNanos() - LIMIT_NANOS)),
                        plan.cells().stream()
                                .filter(scheduled -> scheduled.cell().fault().equals(MachineFault.NONE))
                                .map(MatrixAnalysis::getSettledInterval))
                .toList();
        this.healthyReplyP99Millis =
                getMedian(healthy.stream().mapToDouble(interval -> getReplyMillis(0.99, interval)));
        this.healthyEffectP99Millis =
                getMedian(healthy.stream().mapToDouble(interval -> getEffectMillis(0.99, interval)));
    }

    public JsonObject describeRun() {
        var measured = new Interval(workload.measureStartNanos(), workload.measureEndNanos());
        return new JsonObject()
                .put("healthy_reply_p99_ms", healthyReplyP99Millis)
                .put("healthy_effect_p99_ms", healthyEffectP99Millis)
                .put(
                        "timely_pledges",
                        streamPledges(measured).filter(this::isTimely).count())
                .put("late_pledges", countLate(measured))
                .put(
                        "cells",
                        new JsonArray(plan.cells().stream()
                                .map(scheduled -> measureCell(scheduled).toJson())
                                .toList()));
    }

    /** Clients see no elections, so the caller adds their count. */
    public CellResult measureCell(ScheduledCell scheduled) {
        long startNanos = scheduled.startNanos() - LIMIT_NANOS;
        long endNanos = startNanos + plan.timing().interval().toNanos();
        var faulty = new Interval(startNanos, scheduled.endNanos());
        var recovery = new Interval(scheduled.endNanos(), endNanos);
        Interval settled = getSettledInterval(scheduled);
        return new CellResult(
                scheduled.cell().toString(),
                getReplyMillis(1, faulty),
                getEffectMillis(1, faulty),
                Math.max(getReplyMillis(1, recovery), getEffectMillis(1, recovery)),
                getReplyMillis(0.99, settled) / healthyReplyP99Millis,
                getEffectMillis(0.99, settled) / healthyEffectP99Millis,
                countLate(new Interval(startNanos, endNanos)),
                /* electionCount= */ 0);
    }

    /** Returns the lower median. */
    private static double getMedian(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private static Interval getSettledInterval(ScheduledCell scheduled) {
        return new Interval(scheduled.startNanos() + SETTLING_NANOS, scheduled.endNanos());
    }

    private static List<BitSet> listParticipants(Workload workload, RunRecord record) {
        List<BitSet> participants = new ArrayList<>();
        for (PlannedRound round : workload.rounds()) {
            participants.add(new BitSet());
            participants.getLast().set(round.homeIndex());
        }
        IntStream.range(0, workload.pledges().size())
                .filter(record::isAccepted)
                .mapToObj(workload.pledges()::get)
                .forEach(pledge -> participants.get(pledge.roundIndex()).set(workload.getOrganizationIndex(pledge)));
        return participants;
    }

    private long countLate(Interval interval) {
        return streamPledges(interval)
                .filter(index -> isTimely(index) && !record.isAccepted(index))
                .count();
    }

    private boolean isTimely(int pledgeIndex) {
        PlannedPledge pledge = workload.pledges().get(pledgeIndex);
        return pledge.sendNanos() + LIMIT_NANOS <= getDeadlineNanos(pledge.roundIndex())
                && record.getErrorCode(pledgeIndex) != ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
    }

    private double getReplyMillis(double fraction, Interval interval) {
        return getPercentileMillis(
                fraction,
                streamPledges(interval)
                        .filter(this::crossesOrganizations)
                        .mapToLong(index -> record.getReplyNanos(index)
                                - workload.pledges().get(index).sendNanos()));
    }

    private double getEffectMillis(double fraction, Interval interval) {
        return getPercentileMillis(
                fraction,
                streamRounds(interval)
                        .filter(index -> participantsByRound.get(index).cardinality() > 1)
                        .mapToLong(this::getEffectNanos));
    }

    private static double getPercentileMillis(double fraction, LongStream nanos) {
        Double millis = new Latencies(nanos).getPercentileMillis(fraction);
        if (millis == null) {
            throw new IllegalArgumentException(
                    "a cell has no pledge or round that crosses organizations; raise the rate or lower the round size");
        }
        return millis;
    }

    private boolean crossesOrganizations(int pledgeIndex) {
        PlannedPledge pledge = workload.pledges().get(pledgeIndex);
        return workload.getOrganizationIndex(pledge)
                != workload.rounds().get(pledge.roundIndex()).homeIndex();
    }

    private long getEffectNanos(int roundIndex) {
        return participantsByRound.get(roundIndex).stream()
                        .mapToLong(organizationIndex -> record.getAppliedNanos(roundIndex, organizationIndex))
                        .max()
                        .orElseThrow()
                - getDeadlineNanos(roundIndex);
    }

    private long getDeadlineNanos(int roundIndex) {
        return workload.rounds().get(roundIndex).deadlineNanos();
    }

    private IntStream streamPledges(Interval interval) {
        return IntStream.range(
                workload.findFirstSentAt(interval.startNanos()), workload.findFirstSentAt(interval.endNanos()));
    }

    private IntStream streamRounds(Interval interval) {
        return IntStream.range(0, workload.rounds().size())
                .filter(index -> getDeadlineNanos(index) >= interval.startNanos()
                        && getDeadlineNanos(index) < interval.endNanos());
    }
}
