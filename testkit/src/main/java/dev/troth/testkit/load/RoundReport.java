package dev.troth.testkit.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.troth.proto.RoundStatus;
import dev.troth.testkit.load.GateReport.Phase;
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
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Summarizes the rounds whose deadline is in the measured time. */
final class RoundReport {
    private static final int SLOWEST_COUNT = 3;

    /** A gate reports the replies to the pledges that were sent from this long before its deadline. */
    private static final long GATE_LEAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Entry(int roundIndex, PlannedRound round, BitSet participants, RoundTiming timing) {}

    private final Workload workload;
    private final List<String> roundIds;
    private final List<String> organizationIds;
    private final OutcomeLog outcomes;
    private final @Nullable FeedLog feeds;
    private final RunClock clock;
    private final long endNanos;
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
        this.endNanos = measurement.endNanos();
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
                entries.add(measureRound(index, participants.get(index)));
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

    /** Describes each common deadline. */
    JsonArray describeGates(PledgeReport pledges) {
        JsonArray gates = new JsonArray();
        selectGroup(PlannedRound.Group.ALIGNED).stream()
                .collect(groupingBy(entry -> entry.round().deadlineNanos(), TreeMap::new, toList()))
                .forEach((deadlineNanos, members) -> {
                    JsonObject json =
                            describeRounds(members).put("deadline_millis", clock.toEpochMillis(deadlineNanos));
                    long closingNanos = members.stream()
                            .mapToLong(entry -> entry.timing().lastEffectNanos())
                            .max()
                            .orElseThrow();
                    pledges.getLatencies(deadlineNanos - GATE_LEAD_NANOS, deadlineNanos + closingNanos)
                            .writeTo(json, "ack");
                    GateReport gate = new GateReport();
                    members.forEach(entry -> addPhaseTimes(entry, gate));
                    gates.add(json.put("phases", gate.describePhases()));
                });
        return gates;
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

    private Entry measureRound(int roundIndex, BitSet participants) {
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
                participants,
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
        List<FeedLog.Delivery> deliveries = feeds.listDeliveries(roundIds.get(roundIndex), committedKw);
        long nanos = deliveries.isEmpty()
                ? clock.getNanos()
                : clock.fromSystemNanos(deliveries.getLast().systemNanos());
        return OptionalLong.of(nanos - workload.rounds().get(roundIndex).deadlineNanos());
    }

    /** Where a replica did not report its certificate's time, the driver's later time stands for it. */
    private long measureCertified(Entry entry, int organizationIndex) {
        long certifiedMillis = outcomes.getCertifiedMillis(entry.roundIndex(), organizationIndex);
        return certifiedMillis == 0
                ? measureApplied(entry, organizationIndex)
                : TimeUnit.MILLISECONDS.toNanos(certifiedMillis - entry.timing().deadlineMillis());
    }

    private long measureApplied(Entry entry, int organizationIndex) {
        return outcomes.getAppliedNanos(entry.roundIndex(), organizationIndex, endNanos)
                - entry.round().deadlineNanos();
    }

    private void addPhaseTimes(Entry entry, GateReport gate) {
        int homeIndex = entry.round().homeIndex();
        gate.addTime(
                Phase.DECIDED, organizationIds.get(homeIndex), entry.timing().outcomeNanos());
        for (int index = 0; index < organizationIds.size(); index++) {
            String organizationId = organizationIds.get(index);
            gate.addTime(Phase.OUTCOMES, organizationId, measureApplied(entry, index));
            if (entry.participants().get(index)) {
                gate.addTime(Phase.CERTIFIED, organizationId, measureCertified(entry, index));
                gate.addTime(Phase.EFFECTS, organizationId, measureApplied(entry, index));
            }
        }
        long committedKw = outcomes.getSummary(entry.roundIndex()).getCommittedKw();
        if (feeds == null || committedKw == 0) {
            return;
        }
        String roundId = entry.timing().roundId();
        for (FeedLog.Delivery delivery : feeds.listDeliveries(roundId, committedKw)) {
            String organizationId = organizationIds.get(delivery.organizationIndex());
            long deadlineNanos = entry.round().deadlineNanos();
            gate.addTime(Phase.FEED, organizationId, clock.fromSystemNanos(delivery.systemNanos()) - deadlineNanos);
            long acknowledgedNanos = feeds.getAcknowledgedNanos(roundId, delivery.organizationIndex());
            if (acknowledgedNanos != 0) {
                gate.addTime(
                        Phase.ACKNOWLEDGED, organizationId, clock.fromSystemNanos(acknowledgedNanos) - deadlineNanos);
            }
        }
    }

    private JsonObject describeGroup(PlannedRound.Group group) {
        return describeRounds(selectGroup(group));
    }

    private JsonObject describeRounds(List<Entry> members) {
        JsonObject json = new JsonObject()
                .put("rounds", members.size())
                .put("finalized", countStatus(members, RoundStatus.ROUND_STATUS_FINALIZED))
                .put("aborted", countStatus(members, RoundStatus.ROUND_STATUS_ABORTED))
                .put("abort_reasons", countAbortReasons(members));
        new Latencies(members.stream()
                        .mapToLong(entry -> entry.participants().stream()
                                .mapToLong(index -> measureCertified(entry, index))
                                .max()
                                .orElseThrow()))
                .writeTo(json, "deadline_to_certified");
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

    private JsonObject countAbortReasons(List<Entry> members) {
        JsonObject counts = new JsonObject();
        members.stream()
                .map(entry -> outcomes.getSummary(entry.roundIndex()))
                .filter(summary -> summary.getStatus() == RoundStatus.ROUND_STATUS_ABORTED)
                .collect(groupingBy(summary -> summary.getAbortReason().name(), TreeMap::new, counting()))
                .forEach(counts::put);
        return counts;
    }

    private long countStatus(List<Entry> members, RoundStatus status) {
        return members.stream()
                .filter(entry -> outcomes.getSummary(entry.roundIndex()).getStatus() == status)
                .count();
    }
}
