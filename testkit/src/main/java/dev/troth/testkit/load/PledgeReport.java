package dev.troth.testkit.load;

import dev.troth.proto.ErrorCode;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Summarizes the replies to the measured pledges. Latencies include refusals, so overload cannot improve them. */
final class PledgeReport {
    private static final int SLOWEST_COUNT = 5;
    private static final long EARLY_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    /** Requests in flight when a fault strikes are part of its cost. */
    private static final long IN_FLIGHT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Workload workload;
    private final List<String> organizationIds;
    private final Measurement measurement;
    private final PledgeLog log;
    private final int firstIndex;

    PledgeReport(Workload workload, List<String> organizationIds, Measurement measurement) {
        this.workload = workload;
        this.organizationIds = organizationIds;
        this.measurement = measurement;
        this.log = measurement.pledges();
        this.firstIndex = workload.findFirstSentAt(workload.measureStartNanos());
    }

    int getOfferedCount() {
        return workload.pledges().size() - firstIndex;
    }

    void writeSummary(JsonObject json) {
        long startNanos = workload.measureStartNanos();
        long acknowledgedCount = streamMeasured().filter(log::isAccepted).count();
        long lastReplyNanos = Math.max(
                workload.measureEndNanos(),
                streamMeasured().mapToLong(this::getReplyNanos).max().orElse(0));
        json.put("offered", getOfferedCount())
                .put("offered_per_s", Math.round(1e9 * getOfferedCount() / (workload.measureEndNanos() - startNanos)))
                .put("acknowledged", acknowledgedCount)
                .put("achieved_per_s", Math.round(1e9 * acknowledgedCount / (lastReplyNanos - startNanos)));
        new Latencies(streamMeasured().mapToLong(this::getLatencyNanos)).writeTo(json, "ack");

        long lateCount = countErrors(ErrorCode.ERROR_CODE_DEADLINE_PASSED);
        long capacityCount = countErrors(ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY);
        json.put("refused_late", lateCount)
                .put("refused_capacity", capacityCount)
                .put("failed", getOfferedCount() - acknowledgedCount - lateCount - capacityCount)
                .put("errors", describeOtherErrors())
                .put(
                        "unmeasured_unacknowledged",
                        IntStream.range(0, firstIndex)
                                .filter(index -> !log.isAccepted(index))
                                .count())
                .put("early", streamEarly().count())
                .put(
                        "early_unacknowledged",
                        streamEarly().filter(index -> !log.isAccepted(index)).count())
                .put("timely_acknowledged_percent", getAcknowledgedPercent(startNanos, Long.MAX_VALUE))
                .put(
                        "resends",
                        measurement.resendCount().isPresent()
                                ? measurement.resendCount().getAsLong()
                                : null);
    }

    Latencies getLatencies(long fromNanos, long toNanos) {
        return new Latencies(streamSentIn(fromNanos, toNanos).mapToLong(this::getLatencyNanos));
    }

    /** Counts the timely pledges that were due to be sent in the interval. */
    double getAcknowledgedPercent(long fromNanos, long toNanos) {
        long timelyCount =
                streamSentIn(fromNanos, toNanos).filter(this::isTimely).count();
        long acknowledgedCount = streamSentIn(fromNanos, toNanos)
                .filter(index -> isTimely(index) && log.isAccepted(index))
                .count();
        return Math.floor(1e5 * acknowledgedCount / Math.max(1, timelyCount)) / 1e3;
    }

    JsonArray describeSlowest() {
        Comparator<Integer> byLatency = Comparator.comparingLong(this::getLatencyNanos);
        Queue<Integer> slowest = new PriorityQueue<>(byLatency);
        streamMeasured().forEach(index -> {
            slowest.add(index);
            if (slowest.size() > SLOWEST_COUNT) {
                slowest.remove();
            }
        });
        return new JsonArray(slowest.stream()
                .sorted(byLatency.reversed())
                .map(this::describePledge)
                .toList());
    }

    /**
     * Describes the time from each fault to the next. Service has resumed when the organization acknowledges a pledge
     * that was due to be sent after the fault.
     */
    JsonArray describeFaults() {
        JsonArray descriptions = new JsonArray();
        List<Measurement.InjectedFault> faults = measurement.faults();
        for (int position = 0; position < faults.size(); position++) {
            Measurement.InjectedFault fault = faults.get(position);
            long endNanos =
                    position + 1 < faults.size() ? faults.get(position + 1).nanos() : Long.MAX_VALUE;
            Latencies resumption = new Latencies(streamSentIn(fault.nanos(), endNanos)
                    .filter(index -> log.isAccepted(index)
                            && workload.getOrganizationIndex(getPledge(index))
                                    == fault.fault().organizationIndex())
                    .mapToLong(index -> getReplyNanos(index) - fault.nanos())
                    .min()
                    .stream());
            descriptions.add(new JsonObject()
                    .put("kind", fault.fault().formatName())
                    .put("target", fault.target())
                    .put("at_ms", Latencies.toMillis(fault.nanos() - workload.measureStartNanos()))
                    .put("resumed_ms", resumption.getPercentileMillis(1))
                    .put(
                            "ack_max_ms",
                            getLatencies(fault.nanos() - IN_FLIGHT_NANOS, endNanos - IN_FLIGHT_NANOS)
                                    .getPercentileMillis(1)));
        }
        return descriptions;
    }

    private JsonObject describeOtherErrors() {
        JsonObject errors = new JsonObject();
        streamMeasured()
                .mapToObj(log::getErrorCode)
                .distinct()
                .filter(code -> code != ErrorCode.ERROR_CODE_UNSPECIFIED
                        && code != ErrorCode.ERROR_CODE_DEADLINE_PASSED
                        && code != ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY)
                .forEach(code -> errors.put(
                        code.name(),
                        new JsonObject()
                                .put("count", countErrors(code))
                                .put("example", log.getExampleErrorMessage(code))));
        return errors;
    }

    private JsonObject describePledge(int index) {
        PlannedPledge pledge = getPledge(index);
        ErrorCode code = log.getErrorCode(index);
        return new JsonObject()
                .put("ack_ms", Latencies.toMillis(getLatencyNanos(index)))
                .put("sent_at_ms", Latencies.toMillis(pledge.sendNanos() - workload.measureStartNanos()))
                .put("organization", organizationIds.get(workload.getOrganizationIndex(pledge)))
                .put(
                        "home",
                        organizationIds.get(
                                workload.rounds().get(pledge.roundIndex()).homeIndex()))
                .put("result", (code == ErrorCode.ERROR_CODE_UNSPECIFIED ? log.getStatus(index) : code).name());
    }

    /** A pledge that lacks capacity is not expected to be acknowledged, however early it is sent. */
    private boolean isTimely(int index) {
        PlannedPledge pledge = getPledge(index);
        return pledge.sendNanos() < workload.rounds().get(pledge.roundIndex()).deadlineNanos()
                && log.getErrorCode(index) != ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
    }

    private long countErrors(ErrorCode code) {
        return streamMeasured().filter(index -> log.getErrorCode(index) == code).count();
    }

    private IntStream streamMeasured() {
        return IntStream.range(firstIndex, workload.pledges().size());
    }

    private IntStream streamSentIn(long fromNanos, long toNanos) {
        return IntStream.range(workload.findFirstSentAt(fromNanos), workload.findFirstSentAt(toNanos));
    }

    /** Returns the pledges that one machine's fault must not make late. */
    private IntStream streamEarly() {
        return streamMeasured()
                .filter(this::isTimely)
                .filter(index -> getPledge(index).sendNanos() + EARLY_LEAD_NANOS
                        <= workload.rounds().get(getPledge(index).roundIndex()).deadlineNanos());
    }

    private PlannedPledge getPledge(int index) {
        return workload.pledges().get(index);
    }

    private long getReplyNanos(int index) {
        return log.getReplyNanos(index, measurement.endNanos());
    }

    private long getLatencyNanos(int index) {
        return getReplyNanos(index) - getPledge(index).sendNanos();
    }
}
