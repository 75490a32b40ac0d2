package dev.troth.testkit.load;

import dev.troth.proto.RoundStatus;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Summarizes the rounds whose deadline is in the measured time. */
final class RoundReport {
    private static final int SLOWEST_COUNT = 3;

    /** The latencies count from the deadline. A round's participants are its home and those that pledged. */
    private record Timing(
            int roundIndex, PlannedRound round, long outcomeNanos, long lastEffectNanos, long skewNanos) {}

    private final Workload workload;
    private final List<String> roundIds;
    private final OutcomeLog outcomes;
    private final List<Timing> timings = new ArrayList<>();

    RoundReport(Workload workload, List<String> roundIds, Measurement measurement) {
        this.workload = workload;
        this.roundIds = roundIds;
        this.outcomes = measurement.outcomes();
        List<BitSet> participants =
                Stream.generate(BitSet::new).limit(roundIds.size()).toList();
        for (int index = 0; index < workload.pledges().size(); index++) {
            PlannedPledge pledge = workload.pledges().get(index);
            if (measurement.pledges().isAccepted(index)) {
                participants.get(pledge.roundIndex()).set(workload.getOrganizationIndex(pledge));
            }
        }
        for (int index = 0; index < roundIds.size(); index++) {
            if (workload.isMeasured(workload.rounds().get(index))) {
                timings.add(measureRound(index, participants.get(index), measurement.endNanos()));
            }
        }
    }

    void writeSummary(JsonObject json) {
        json.mergeIn(describeGroup(workload.primaryGroup()));
    }

    /** Describes each group other than the primary one. */
    JsonObject describeOtherGroups() {
        JsonObject groups = new JsonObject();
        timings.stream()
                .map(timing -> timing.round().group())
                .distinct()
                .filter(group -> group != workload.primaryGroup())
                .sorted()
                .forEach(group -> groups.put(group.name().toLowerCase(Locale.ROOT), describeGroup(group)));
        return groups;
    }

    /** Returns deadline-to-effect for the rounds of all groups whose deadline is in the interval. */
    Latencies getEffectLatencies(long fromNanos, long toNanos) {
        return new Latencies(timings.stream()
                .filter(timing -> timing.round().deadlineNanos() >= fromNanos
                        && timing.round().deadlineNanos() < toNanos)
                .mapToLong(Timing::lastEffectNanos));
    }

    JsonArray describeSlowest() {
        return new JsonArray(selectGroup(workload.primaryGroup()).stream()
                .sorted(Comparator.comparingLong(Timing::lastEffectNanos).reversed())
                .limit(SLOWEST_COUNT)
                .map(timing -> new JsonObject()
                        .put("round", roundIds.get(timing.roundIndex()))
                        .put(
                                "deadline_at_ms",
                                Latencies.toMillis(timing.round().deadlineNanos() - workload.measureStartNanos()))
                        .put("deadline_to_effect_ms", Latencies.toMillis(timing.lastEffectNanos())))
                .toList());
    }

    private Timing measureRound(int roundIndex, BitSet participants, long endNanos) {
        PlannedRound round = workload.rounds().get(roundIndex);
        participants.set(round.homeIndex());
        LongSummaryStatistics applied = participants.stream()
                .mapToLong(organizationIndex -> outcomes.getAppliedNanos(roundIndex, organizationIndex, endNanos))
                .summaryStatistics();
        return new Timing(
                roundIndex,
                round,
                outcomes.getAppliedNanos(roundIndex, round.homeIndex(), endNanos) - round.deadlineNanos(),
                applied.getMax() - round.deadlineNanos(),
                applied.getMax() - applied.getMin());
    }

    private JsonObject describeGroup(PlannedRound.Group group) {
        List<Timing> members = selectGroup(group);
        JsonObject json = new JsonObject()
                .put("rounds", members.size())
                .put("finalized", countStatus(members, RoundStatus.ROUND_STATUS_FINALIZED))
                .put("aborted", countStatus(members, RoundStatus.ROUND_STATUS_ABORTED));
        new Latencies(members.stream().mapToLong(Timing::lastEffectNanos)).writeTo(json, "deadline_to_effect");
        new Latencies(members.stream().mapToLong(Timing::outcomeNanos)).writeTo(json, "deadline_to_outcome");
        new Latencies(members.stream().mapToLong(Timing::skewNanos)).writeTo(json, "effect_skew");
        return json;
    }

    private List<Timing> selectGroup(PlannedRound.Group group) {
        return timings.stream()
                .filter(timing -> timing.round().group() == group)
                .toList();
    }

    private long countStatus(List<Timing> members, RoundStatus status) {
        return members.stream()
                .filter(timing -> outcomes.hasStatus(timing.roundIndex(), status))
                .count();
    }
}
