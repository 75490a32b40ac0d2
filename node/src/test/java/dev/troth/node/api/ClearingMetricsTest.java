package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.Window;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ClearingMetricsTest {
    @Test
    void countsOnlyTheOwnRoundsAndPledgesOfAServingReplica() {
        var isServing = new AtomicBoolean();
        var metrics = new ClearingMetrics("north", () -> 1_080, isServing::get);
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        metrics.bindTo(registry);
        List<RoundUpdate> updates = List.of(
                createUpdate("north:a", RoundStatus.ROUND_STATUS_OPEN, false),
                createUpdate("north:a", RoundStatus.ROUND_STATUS_FINALIZED, false),
                createUpdate("north:b", RoundStatus.ROUND_STATUS_ABORTED, false),
                createUpdate("north-east:c", RoundStatus.ROUND_STATUS_FINALIZED, false),
                createUpdate("south:d", RoundStatus.ROUND_STATUS_FINALIZED, true));
        var effects = List.of(new IssuedEffect("north:a", "north:r", "p", 250, Window.getDefaultInstance(), false, 0));

        metrics.addResults(updates, effects);
        isServing.set(true);
        metrics.addResults(updates, effects);

        assertThat(registry.scrape().lines())
                .contains(
                        "troth_outcomes_total{role=\"home\",status=\"FINALIZED\"} 1.0",
                        "troth_outcomes_total{role=\"home\",status=\"ABORTED\"} 1.0",
                        "troth_outcomes_total{role=\"participant\",status=\"FINALIZED\"} 1.0",
                        "troth_committed_megawatts_total 1.5",
                        "troth_effect_megawatts_total 0.25",
                        "troth_deadline_to_effect_seconds_bucket{le=\"0.05\"} 0",
                        "troth_deadline_to_effect_seconds_bucket{le=\"0.1\"} 2");
    }

    private static RoundUpdate createUpdate(String id, RoundStatus status, boolean isBystander) {
        return RoundUpdate.newBuilder()
                .setId(id)
                .setStatus(status)
                .setBystander(isBystander)
                .setCommittedKw(1_500)
                .setTerms(RoundTerms.newBuilder().setDeadlineMillis(1_000))
                .build();
    }
}
