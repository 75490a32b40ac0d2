package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.common.Logging;
import dev.troth.core.rules.Rules;
import dev.troth.testkit.growth.BlockCause;
import dev.troth.testkit.growth.BlockCensus;
import dev.troth.testkit.growth.CensusRun;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a {@link BlockCensus}, whose counts depend only on the options and not on the machine. */
@Command(name = "census", description = "Blocks, slices and frames a second by cause, in the simulation.")
final class CensusCommand implements Runnable {
    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli injects it.
    CommandSpec spec;

    @Option(names = "--organizations", paramLabel = "N", description = "Default: 60.")
    int organizationCount = 60;

    @Option(names = "--rate", paramLabel = "N", description = "Pledges a second. Default: 556.")
    int pledgesPerSecond = 556;

    @Option(names = "--seconds", paramLabel = "N", description = "The virtual time to measure. Default: 8.")
    int durationSeconds = 8;

    @Option(names = "--rules-version", paramLabel = "N", description = "Default: the newest.")
    int rulesVersion = Rules.NEWEST.getVersion();

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    @Override
    public void run() {
        requireInRange("--organizations", organizationCount, 2, 999);
        requireInRange("--rate", pledgesPerSecond, 100, 100_000);
        requireInRange("--seconds", durationSeconds, 1, 60);
        requireInRange("--rules-version", rulesVersion, 1, Rules.NEWEST.getVersion());
        Logging.disableLoggers();
        CensusRun.Result result = CensusRun.run(
                organizationCount,
                pledgesPerSecond,
                Duration.ofSeconds(durationSeconds),
                Rules.decode(rulesVersion),
                seed);
        JsonObject report = new JsonObject()
                .put("workload", spec.name())
                .put("idle", describeCensus(result.idle(), result.idleDuration().toSeconds()))
                .put("loaded", describeCensus(result.loaded(), durationSeconds))
                .put("acknowledgement_ms", describeLatencies(result.acknowledgementNanos()))
                .put("effect_ms", describeLatencies(result.effectNanos()));
        spec.commandLine().getOut().println(report.encode());
    }

    private static JsonObject describeCensus(BlockCensus census, long seconds) {
        return new JsonObject()
                .put("blocks_per_second", describeCounts(census.getBlockCounts(), seconds))
                .put("slices_per_second", describeCounts(census.getSliceCounts(), seconds))
                .put("group_frames_per_second", census.getGroupFrameCount() / seconds)
                .put("peer_frames_per_second", census.getPeerFrameCount() / seconds);
    }

    private static JsonObject describeCounts(Map<BlockCause, Long> counts, long seconds) {
        JsonObject json = new JsonObject()
                .put(
                        "total",
                        counts.values().stream().mapToLong(Long::longValue).sum() / seconds);
        counts.forEach((cause, count) -> json.put(cause.name().toLowerCase(Locale.ROOT), count / seconds));
        return json;
    }

    private static JsonObject describeLatencies(List<Long> ascendingNanos) {
        JsonObject json = new JsonObject().put("count", ascendingNanos.size());
        if (!ascendingNanos.isEmpty()) {
            for (int percent : List.of(50, 90, 99)) {
                json.put("p" + percent, ascendingNanos.get(ascendingNanos.size() * percent / 100) / 1_000_000);
            }
        }
        return json;
    }
}
