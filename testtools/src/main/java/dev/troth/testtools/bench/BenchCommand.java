package dev.troth.testtools.bench;

import dev.troth.cli.TestToolCommand;
import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
        name = "bench",
        description = "Measure a workload and check its history. The last line of output is JSON.",
        subcommands = {
            SteadyCommand.class,
            StampedeCommand.class,
            AlignedCommand.class,
            GridlockCommand.class,
            FailoverCommand.class,
            OverloadCommand.class,
            SoakCommand.class,
            PathsCommand.class,
            FleetCommand.class,
            DayCommand.class,
            RecoveryCommand.class,
            GrowthCommand.class,
            CensusCommand.class,
            ExportCommand.class,
            CheckCommand.class
        })
public final class BenchCommand implements TestToolCommand {}
