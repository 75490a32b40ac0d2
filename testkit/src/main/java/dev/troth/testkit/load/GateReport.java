package dev.troth.testkit.load;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Says when the organizations finished each phase of one common deadline. */
final class GateReport {
    private static final int LISTED_ORGANIZATION_COUNT = 3;

    /** Each ends at an organization with the last of the deadline's rounds. See testtools/README.md. */
    enum Phase {
        DECIDED,
        CERTIFIED,
        EFFECTS,
        FEED,
        OUTCOMES,
        ACKNOWLEDGED
    }

    private final Map<Phase, Map<String, Long>> endNanosByPhase = new EnumMap<>(Phase.class);

    /** {@code nanos} counts from the deadline. */
    void addTime(Phase phase, String organizationId, long nanos) {
        endNanosByPhase.computeIfAbsent(phase, _ -> new HashMap<>()).merge(organizationId, nanos, Math::max);
    }

    JsonObject describePhases() {
        JsonObject json = new JsonObject();
        endNanosByPhase.forEach(
                (phase, endNanos) -> json.put(phase.name().toLowerCase(Locale.ROOT), describePhase(endNanos)));
        return json;
    }

    private static JsonObject describePhase(Map<String, Long> endNanos) {
        Latencies latencies = new Latencies(endNanos.values().stream().mapToLong(Long::longValue));
        List<String> lastIds = endNanos.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(LISTED_ORGANIZATION_COUNT)
                .map(Map.Entry::getKey)
                .toList();
        return new JsonObject()
                .put("p50_ms", latencies.getPercentileMillis(0.5))
                .put("p90_ms", latencies.getPercentileMillis(0.9))
                .put("max_ms", latencies.getPercentileMillis(1))
                .put("last", new JsonArray(lastIds));
    }
}
