package dev.troth.testtools.bench;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The length of the measurement. */
final class DurationOption {
    @Option(names = "--seconds", paramLabel = "S", description = "The measured time. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    Duration toDuration() {
        return Duration.ofSeconds(Ranges.requireInRange("--seconds", seconds, 1, Ranges.MAX_SECONDS));
    }
}
