package dev.troth.testtools.bench;

import picocli.CommandLine.Option;

/** A benchmark whose steady traffic runs at a chosen rate. */
abstract class RateCommand extends WorkloadCommand {
    @Option(names = "--rate", paramLabel = "N", description = "Pledges a second. Default: 556.")
    int pledgesPerSecond = 556;

    @Override
    int getPledgesPerSecond() {
        return Ranges.requireInRange("--rate", pledgesPerSecond, 1, Ranges.MAX_RATE);
    }
}
