package dev.troth.testtools.bench;

import picocli.CommandLine.Command;

@Command(name = "failover", description = "Steady traffic while leaders are killed or paused.")
final class FailoverCommand extends SteadyCommand {
    FailoverCommand() {
        faults.action = FaultOptions.Action.KILL;
    }
}
