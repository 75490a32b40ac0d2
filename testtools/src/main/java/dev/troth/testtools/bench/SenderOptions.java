package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.MAX_ROUND_COUNT;
import static dev.troth.testtools.bench.Ranges.MAX_SECONDS;
import static dev.troth.testtools.bench.Ranges.requireInRange;
import static java.util.Objects.requireNonNullElse;

import dev.troth.testkit.load.LoadOptions;
import dev.troth.testkit.load.LoadOptions.Transport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a workload is sent and checked. */
final class SenderOptions {
    /** A replay holds every organization's whole state on the driver's heap. */
    private static final int MAX_DEFAULT_REPLAY_PLEDGE_COUNT = 500_000;

    @Option(
            names = "--interface",
            paramLabel = "NAME",
            description = "stream, unary (gRPC) or http (JSON). Default: stream, or unary with --grid.")
    @Nullable
    Transport transport;

    @Option(names = "--batch", description = "The same as --interface stream.")
    boolean batch;

    @Option(
            names = "--batch-interval-ms",
            paramLabel = "MS",
            description = "Hold pledges until the next multiple of this. It counts as latency. Default: 0.")
    int batchIntervalMillis;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "gRPC connections per organization, spread over its replicas. Default: 3.")
    int connectionCount = 3;

    @Option(
            names = "--open-rounds",
            paramLabel = "N",
            description = "Further rounds that stay open throughout. Default: 0.")
    int openRoundCount;

    @Option(
            names = "--delivery-delay",
            paramLabel = "DURATION",
            description =
                    "From the start of the set-up to the first delivery window. Committed capacity stays in memory"
                            + " until its window ends, so a soak needs a short delay, such as 3m. Default: 24h.")
    Duration deliveryDelay = Duration.ofDays(1);

    @Option(
            names = "--setup-seconds",
            paramLabel = "S",
            description = "The time allowed for opening the workload's rounds. Default: estimated.")
    @Nullable
    Integer setupSeconds;

    @Option(
            names = "--drain-seconds",
            paramLabel = "S",
            description = "How long to wait for answers and outcomes after the last deadline. Default: 30.")
    int drainSeconds = 30;

    @Option(
            names = "--replay",
            negatable = true,
            description = "Re-execute every log during the check. Default: up to 500,000 pledges.")
    @Nullable
    Boolean replay;

    @Option(
            names = "--feeds",
            description =
                    "Long-poll every organization's effect feed, and report the time from a deadline to its effects.")
    boolean readFeeds;

    @Option(names = "--acknowledge", description = "As --feeds, and acknowledge every effect, so that no round warns.")
    boolean acknowledgeEffects;

    @Option(
            names = "--batch-acknowledgements",
            description = "Acknowledge in batches, instead of one call for each effect. Release 0.5.0 has no batches.")
    boolean batchAcknowledgements;

    LoadOptions toLoadOptions(boolean grid, int pledgeCount) {
        Transport selected = requireNonNullElse(transport, grid && !batch ? Transport.UNARY : Transport.STREAM);
        if (batch && selected != Transport.STREAM) {
            throw new IllegalArgumentException("--batch contradicts --interface=" + selected);
        }
        return new LoadOptions(
                selected,
                requireInRange("--connections", connectionCount, 1, 256),
                Duration.ofMillis(requireInRange("--batch-interval-ms", batchIntervalMillis, 0, 1_000)),
                grid,
                requireInRange("--open-rounds", openRoundCount, 0, MAX_ROUND_COUNT),
                deliveryDelay,
                setupSeconds == null
                        ? null
                        : Duration.ofSeconds(requireInRange("--setup-seconds", setupSeconds, 1, MAX_SECONDS)),
                Duration.ofSeconds(requireInRange("--drain-seconds", drainSeconds, 1, MAX_SECONDS)),
                requireNonNullElse(replay, pledgeCount <= MAX_DEFAULT_REPLAY_PLEDGE_COUNT),
                readFeeds || acknowledgeEffects,
                acknowledgeEffects,
                !batchAcknowledgements);
    }
}
