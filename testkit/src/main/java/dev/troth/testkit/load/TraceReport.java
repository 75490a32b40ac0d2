package dev.troth.testkit.load;

import static dev.troth.proto.StreamMessage.KindCase.ACTIVATE;
import static dev.troth.proto.StreamMessage.KindCase.APPLIED;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRM;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRMED;
import static dev.troth.proto.StreamMessage.KindCase.PREPARE;
import static dev.troth.proto.StreamMessage.KindCase.VOTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.troth.proto.StreamMessage.KindCase;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.load.ClosingLog.SentMessage;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Says where the time from a deadline to the last effect went, from the driver's timings and the times of certified
 * blocks. It compares several machines' clocks, so their offsets are its error.
 */
final class TraceReport {
    private static final int LISTED_ROUND_COUNT = 10;
    private static final int LISTED_ORGANIZATION_COUNT = 5;

    /** The first three are consecutive, and add up to deadline-to-effect. See testtools/README.md. */
    private enum Stage {
        DECISION,
        OUTCOME_TRANSIT,
        PARTICIPANT_BLOCK,
        HOME_BLOCK,
        FIRST_REQUEST,
        LAST_REQUEST,
        LAST_ANSWER,
        LAST_BLOCK,
        ACTIVATION,
        FEED;

        String getFieldName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A stage is absent from {@code stageNanos} if the round did not have it. */
    private record Trace(RoundTiming timing, Map<Stage, Long> stageNanos) {}

    private final List<Trace> tracesFromSlowest;

    TraceReport(List<RoundTiming> timings, Function<String, List<SentMessage>> messagesByRound) {
        tracesFromSlowest = timings.stream()
                .filter(timing -> timing.decidedAtMillis() != 0)
                .sorted(Comparator.comparingLong(RoundTiming::lastEffectNanos).reversed())
                .map(timing -> new Trace(timing, measureStages(timing, messagesByRound.apply(timing.roundId()))))
                .toList();
    }

    JsonObject describe() {
        List<Trace> slowest = tracesFromSlowest.subList(0, Math.ceilDiv(tracesFromSlowest.size(), 100));
        return new JsonObject()
                .put("all", describeStages(tracesFromSlowest))
                .put(
                        "slowest_percent",
                        describeStages(slowest)
                                .put(
                                        "homes",
                                        countMostFrequent(slowest, t -> Identifiers.getOrganizationId(t.roundId())))
                                .put("last_participants", countMostFrequent(slowest, RoundTiming::lastOrganizationId)))
                .put(
                        "slowest_rounds",
                        new JsonArray(slowest.stream()
                                .limit(LISTED_ROUND_COUNT)
                                .map(TraceReport::describeRound)
                                .toList()));
    }

    private static Map<Stage, Long> measureStages(RoundTiming timing, List<SentMessage> messages) {
        long decisionNanos = MILLISECONDS.toNanos(timing.decidedAtMillis() - timing.deadlineMillis());
        // If the home is the last participant, it applied the outcome in its deciding block.
        long appliedNanos = selectTimes(
                        timing,
                        messages.stream().filter(message -> message.sender().equals(timing.lastOrganizationId())),
                        Set.of(APPLIED))
                .min()
                .orElse(decisionNanos);
        Map<Stage, Long> stages = new EnumMap<>(Stage.class);
        stages.put(Stage.DECISION, decisionNanos);
        stages.put(Stage.OUTCOME_TRANSIT, appliedNanos - decisionNanos);
        stages.put(Stage.PARTICIPANT_BLOCK, timing.lastEffectNanos() - appliedNanos);
        stages.put(Stage.HOME_BLOCK, timing.outcomeNanos() - decisionNanos);
        Set<KindCase> requestKinds = Set.of(PREPARE, CONFIRM, KindCase.GRANT_REQUESTS, KindCase.PROBE);
        selectTimes(timing, messages.stream(), requestKinds)
                .min()
                .ifPresent(nanos -> stages.put(Stage.FIRST_REQUEST, nanos));
        selectTimes(timing, messages.stream(), requestKinds)
                .max()
                .ifPresent(nanos -> stages.put(Stage.LAST_REQUEST, nanos));
        selectTimes(timing, messages.stream(), Set.of(VOTES, CONFIRMED, KindCase.GRANT_REPORTS, KindCase.PROBE_ANSWER))
                .max()
                .ifPresent(nanos -> stages.put(Stage.LAST_ANSWER, nanos));
        stages.put(
                Stage.LAST_BLOCK,
                selectTimes(timing, messages.stream(), Set.of(APPLIED)).max().orElse(decisionNanos));
        selectTimes(timing, messages.stream(), Set.of(ACTIVATE))
                .max()
                .ifPresent(nanos -> stages.put(Stage.ACTIVATION, nanos));
        timing.feedNanos().ifPresent(nanos -> stages.put(Stage.FEED, nanos - timing.lastEffectNanos()));
        return stages;
    }

    /** Returns nanoseconds from the deadline. Nothing waits for the messages that a home sends to itself. */
    private static LongStream selectTimes(RoundTiming timing, Stream<SentMessage> messages, Set<KindCase> kinds) {
        return messages.filter(message ->
                        kinds.contains(message.kind()) && !message.sender().equals(message.receiver()))
                .mapToLong(message -> MILLISECONDS.toNanos(message.timeMillis() - timing.deadlineMillis()));
    }

    private static JsonObject describeStages(List<Trace> traces) {
        JsonObject json = new JsonObject().put("rounds", traces.size());
        for (Stage stage : Stage.values()) {
            Latencies latencies = new Latencies(traces.stream()
                    .flatMap(trace -> Stream.ofNullable(trace.stageNanos().get(stage)))
                    .mapToLong(Long::longValue));
            if (latencies.getCount() > 0) {
                json.put(
                        stage.getFieldName(),
                        new JsonObject()
                                .put("rounds", latencies.getCount())
                                .put("mean_ms", latencies.getMeanMillis())
                                .put("p50_ms", latencies.getPercentileMillis(0.5))
                                .put("p99_ms", latencies.getPercentileMillis(0.99)));
            }
        }
        return json;
    }

    private static JsonObject countMostFrequent(List<Trace> traces, Function<RoundTiming, String> getOrganizationId) {
        JsonObject json = new JsonObject();
        traces.stream().map(Trace::timing).collect(groupingBy(getOrganizationId, counting())).entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry::getKey))
                .limit(LISTED_ORGANIZATION_COUNT)
                .forEach(entry -> json.put(entry.getKey(), entry.getValue()));
        return json;
    }

    private static JsonObject describeRound(Trace trace) {
        JsonObject json = new JsonObject()
                .put("round", trace.timing().roundId())
                .put("deadline_millis", trace.timing().deadlineMillis())
                .put("last_participant", trace.timing().lastOrganizationId())
                .put("deadline_to_effect_ms", Latencies.toMillis(trace.timing().lastEffectNanos()));
        trace.stageNanos().forEach((stage, nanos) -> json.put(stage.getFieldName() + "_ms", Latencies.toMillis(nanos)));
        return json;
    }
}
