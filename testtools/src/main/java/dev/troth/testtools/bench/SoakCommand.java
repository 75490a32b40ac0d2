package dev.troth.testtools.bench;

import java.time.Duration;
import picocli.CommandLine.Command;

@Command(name = "soak", description = "Steady traffic for 30 minutes, with one random fault every 20 s.")
final class SoakCommand extends SteadyCommand {
    SoakCommand() {
        duration.seconds = 1_800;
        faults.action = FaultOptions.Action.RANDOM;
        faults.interval = Duration.ofSeconds(20);
    }
}
