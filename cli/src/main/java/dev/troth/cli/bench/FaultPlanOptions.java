package dev.troth.cli.bench;

import static dev.troth.cli.bench.Ranges.MAX_SECONDS;
import static dev.troth.cli.bench.Ranges.requireInRange;

import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.fault.CellSequences;
import dev.troth.testkit.fault.FaultPlan;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options from which the load generator and every injector of a run compute the same {@link FaultPlan}. */
final class FaultPlanOptions {
    @Option(names = "--dir", paramLabel = "DIRECTORY", required = true, description = "A running cluster.")
    Path directory = Path.of("");

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            required = true,
            description = "When the load starts, such as 2030-01-01T12:00:00Z. Allow about 30 s for the set-up.")
    Instant start = Instant.EPOCH;

    @Option(
            names = "--cells",
            paramLabel = "REGEX",
            description =
                    "Run the cells whose name, such as delay-peers/leader/3/stampede, contains a match. Default: all.")
    Pattern cellPattern = Pattern.compile("");

    @Option(
            names = "--rotate-phases",
            description =
                    "Run one phase of each fault, target and group size. Three consecutive seeds cover every cell.")
    boolean rotatesPhases;

    @Option(names = "--soak", paramLabel = "S", description = "Draw the cells at random for this many seconds.")
    int soakSeconds;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Of the order and the traffic. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(
            names = "--warmup",
            paramLabel = "S",
            description = "Seconds of unmeasured load, which rises during the first half. Default: ${DEFAULT-VALUE}.")
    int warmupSeconds = 40;

    @Option(
            names = "--baseline",
            paramLabel = "S",
            description = "Healthy seconds before the first fault. Default: ${DEFAULT-VALUE}.")
    int baselineSeconds = 15;

    @Option(
            names = "--fault-seconds",
            paramLabel = "S",
            description = "How long each fault lasts. Default: ${DEFAULT-VALUE}.")
    int faultSeconds = 3;

    @Option(
            names = "--interval",
            paramLabel = "S",
            description = "Seconds from one fault to the next. Default: 6, or 20 in a soak.")
    @Nullable
    Integer intervalSeconds;

    Instant getStart() {
        if (start.isBefore(Instant.now()) || start.isAfter(Instant.now().plusSeconds(MAX_SECONDS))) {
            throw new IllegalArgumentException(
                    "--start-at=" + start + " must be in the future, by at most " + MAX_SECONDS + " s");
        }
        return start;
    }

    FaultPlan createPlan(Cluster cluster) {
        var timing = new FaultPlan.Timing(
                toDuration("--warmup", warmupSeconds, 0),
                toDuration("--baseline", baselineSeconds, 2),
                toDuration("--fault-seconds", faultSeconds, 2),
                toDuration("--interval", Objects.requireNonNullElse(intervalSeconds, soakSeconds == 0 ? 6 : 20), 3));
        List<Cell> selected = Cell.select(cellPattern);
        List<Cell> cells = rotatesPhases ? CellSequences.rotatePhases(selected, seed) : selected;
        return FaultPlan.create(
                soakSeconds == 0
                        ? CellSequences.shuffle(cells, seed)
                        : CellSequences.draw(
                                cells, toDuration("--soak", soakSeconds, 1).dividedBy(timing.interval()), seed),
                cluster.getOrganizations().stream()
                        .map(organization -> organization.replicas().size())
                        .toList(),
                timing);
    }

    private static Duration toDuration(String option, int seconds, int minSeconds) {
        return Duration.ofSeconds(requireInRange(option, seconds, minSeconds, MAX_SECONDS));
    }
}
