package dev.troth.testtools.bench;

import picocli.CommandLine.Command;

@Command(name = "failover", description = "Steady traffic while leaders are killed, paused or terminated.")
final class FailoverCommand extends SteadyCommand {
    FailoverCommand() {
        faults.action = FaultOptions.Action.KILL;
    }
}
