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
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Summarizes the rounds whose deadline is in the measured time. */
final class RoundReport {
    private static final int SLOWEST_COUNT = 3;

    private record Entry(int roundIndex, PlannedRound round, RoundTiming timing) {}

    private final Workload workload;
    private final List<String> roundIds;
    private final List<String> organizationIds;
    private final OutcomeLog outcomes;
    private final @Nullable FeedLog feeds;
    private final RunClock clock;
    private final List<Entry> entries = new ArrayList<>();

    RoundReport(
            Workload workload,
            List<String> roundIds,
            List<String> organizationIds,
            Measurement measurement,
            @Nullable FeedLog feeds,
            RunClock clock) {
        this.organizationIds = organizationIds;
        this.feeds = feeds;
        this.clock = clock;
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
                entries.add(measureRound(index, participants.get(index), measurement.endNanos()));
            }
        }
    }

    void writeSummary(JsonObject json) {
        json.mergeIn(describeGroup(workload.primaryGroup()));
    }

    /** Returns the timings of the primary group. */
    List<RoundTiming> getTimings() {
        return selectGroup(workload.primaryGroup()).stream().map(Entry::timing).toList();
    }

    /** Describes each group other than the primary one. */
    JsonObject describeOtherGroups() {
        JsonObject groups = new JsonObject();
        entries.stream()
                .map(entry -> entry.round().group())
                .distinct()
                .filter(group -> group != workload.primaryGroup())
                .sorted()
                .forEach(group -> groups.put(group.name().toLowerCase(Locale.ROOT), describeGroup(group)));
        return groups;
    }

    /** Returns deadline-to-effect for the rounds of all groups whose deadline is in the interval. */
    Latencies getEffectLatencies(long fromNanos, long toNanos) {
        return new Latencies(entries.stream()
                .filter(entry -> entry.round().deadlineNanos() >= fromNanos
                        && entry.round().deadlineNanos() < toNanos)
                .map(Entry::timing)
                .mapToLong(RoundTiming::lastEffectNanos));
    }

    JsonArray describeSlowest() {
        return new JsonArray(selectGroup(workload.primaryGroup()).stream()
                .sorted(Comparator.comparingLong((Entry entry) -> entry.timing().lastEffectNanos())
                        .reversed())
                .limit(SLOWEST_COUNT)
                .map(entry -> new JsonObject()
                        .put("round", roundIds.get(entry.roundIndex()))
                        .put(
                                "deadline_at_ms",
                                Latencies.toMillis(entry.round().deadlineNanos() - workload.measureStartNanos()))
                        .put(
                                "deadline_to_effect_ms",
                                Latencies.toMillis(entry.timing().lastEffectNanos())))
                .toList());
    }

    private Entry measureRound(int roundIndex, BitSet participants, long endNanos) {
        PlannedRound round = workload.rounds().get(roundIndex);
        participants.set(round.homeIndex());
        IntToLongFunction getLatencyNanos = organizationIndex ->
                outcomes.getAppliedNanos(roundIndex, organizationIndex, endNanos) - round.deadlineNanos();
        int lastIndex = participants.stream()
                .boxed()
                .max(Comparator.comparingLong(getLatencyNanos::applyAsLong))
                .orElseThrow();
        LongSummaryStatistics applied =
                participants.stream().mapToLong(getLatencyNanos).summaryStatistics();
        return new Entry(
                roundIndex,
                round,
                new RoundTiming(
                        roundIds.get(roundIndex),
                        clock.toEpochMillis(round.deadlineNanos()),
                        outcomes.getSummary(roundIndex).getDecidedAtMillis(),
                        getLatencyNanos.applyAsLong(round.homeIndex()),
                        organizationIds.get(lastIndex),
                        applied.getMax(),
                        applied.getMax() - applied.getMin(),
                        measureFeed(roundIndex)));
    }

    /** An effect that no feed has returned counts as the time waited. */
    private OptionalLong measureFeed(int roundIndex) {
        long committedKw = outcomes.getSummary(roundIndex).getCommittedKw();
        if (feeds == null || committedKw == 0) {
            return OptionalLong.empty();
        }
        FeedLog.Delivery delivery = feeds.getDelivery(roundIds.get(roundIndex));
        long nanos = delivery.kw() < committedKw ? clock.getNanos() : clock.fromSystemNanos(delivery.lastSystemNanos());
        return OptionalLong.of(nanos - workload.rounds().get(roundIndex).deadlineNanos());
    }

    private JsonObject describeGroup(PlannedRound.Group group) {
        List<Entry> members = selectGroup(group);
        JsonObject json = new JsonObject()
                .put("rounds", members.size())
                .put("finalized", countStatus(members, RoundStatus.ROUND_STATUS_FINALIZED))
                .put("aborted", countStatus(members, RoundStatus.ROUND_STATUS_ABORTED));
        new Latencies(members.stream().map(Entry::timing).mapToLong(RoundTiming::lastEffectNanos))
                .writeTo(json, "deadline_to_effect");
        new Latencies(members.stream().map(Entry::timing).mapToLong(RoundTiming::outcomeNanos))
                .writeTo(json, "deadline_to_outcome");
        new Latencies(members.stream().map(Entry::timing).mapToLong(RoundTiming::skewNanos))
                .writeTo(json, "effect_skew");
        if (feeds != null) {
            new Latencies(members.stream().flatMapToLong(entry -> entry.timing().feedNanos().stream()))
                    .writeTo(json, "deadline_to_feed");
        }
        return json;
    }

    private List<Entry> selectGroup(PlannedRound.Group group) {
        return entries.stream().filter(entry -> entry.round().group() == group).toList();
    }

    private long countStatus(List<Entry> members, RoundStatus status) {
        return members.stream()
                .filter(entry -> outcomes.getSummary(entry.roundIndex()).getStatus() == status)
                .count();
    }
}
