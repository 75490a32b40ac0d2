package dev.troth.testkit.load;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.List;

/** Describes each interval between two usage samples, which shows drift in a long run and the limit under rising load. */
final class TimelineReport {
    private TimelineReport() {}

    /** Returns one array for each figure, with one element for each interval. */
    static JsonObject describe(List<UsageMonitor.Sample> samples, PledgeReport pledges, RoundReport rounds) {
        JsonObject timeline = new JsonObject();
        for (int index = 1; index < samples.size(); index++) {
            UsageMonitor.Sample start = samples.get(index - 1);
            UsageMonitor.Sample end = samples.get(index);
            Latencies replies = pledges.getLatencies(start.nanos(), end.nanos());
            new JsonObject()
                    .put("offered_per_s", Math.round(1e9 * replies.getCount() / (end.nanos() - start.nanos())))
                    .put("ack_p50_ms", replies.getPercentileMillis(0.5))
                    .put("ack_p99_ms", replies.getPercentileMillis(0.99))
                    .put("timely_acknowledged_percent", pledges.getAcknowledgedPercent(start.nanos(), end.nanos()))
                    .put(
                            "deadline_to_effect_p99_ms",
                            rounds.getEffectLatencies(start.nanos(), end.nanos())
                                    .getPercentileMillis(0.99))
                    .mergeIn(end.describeSince(start, replies.getCount()))
                    .forEach(figure -> timeline.put(
                            figure.getKey(),
                            timeline.getJsonArray(figure.getKey(), new JsonArray())
                                    .add(figure.getValue())));
        }
        return timeline;
    }
}
