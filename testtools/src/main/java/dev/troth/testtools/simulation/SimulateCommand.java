package dev.troth.testtools.simulation;

import dev.troth.cli.TestToolCommand;
import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Logging;
import dev.troth.cli.common.RulesOption;
import dev.troth.core.rules.Rules;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulationFailure;
import dev.troth.testkit.simulation.federation.Scenario;
import dev.troth.testkit.simulation.federation.SeedRunner;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs many seeds in parallel, or one seed with its timeline. */
@CommandLine.Command(
        name = "simulate",
        description = "Run whole federations with faults in a deterministic simulation, and check every guarantee.",
        subcommands = SimulateFaultsCommand.class)
public final class SimulateCommand implements Callable<Integer>, TestToolCommand {
    private static final int PROGRESS_INTERVAL = 500;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec spec;

    @Option(names = "--seed", paramLabel = "SEED", description = "Run only this seed, and print its faults and logs.")
    @Nullable
    Long seed;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "The number of seeds. Default: ${DEFAULT-VALUE}.")
    int seedCount = 100;

    @Option(names = "--first-seed", paramLabel = "SEED", description = "Default: ${DEFAULT-VALUE}.")
    long firstSeed = 1;

    @Option(
            names = "--profile",
            paramLabel = "PROFILE",
            description = "The replicas' settings and threads: ${COMPLETION-CANDIDATES}. Default: each in turn.")
    List<Profile> profiles = List.of(Profile.values());

    @Option(
            names = "--rules-version",
            paramLabel = "VERSION",
            converter = RulesOption.Converter.class,
            description = "A run that starts with an older version upgrades. Default: depends on the seed.")
    @Nullable
    Rules initialRules;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "COUNT",
            description = "Stop after this many failed seeds. Default: ${DEFAULT-VALUE}.")
    int maxFailureCount = 10;

    @Option(names = "--coverage", description = "Print how often each fault, event and refusal occurred.")
    boolean printsCoverage;

    @Override
    public Integer call() {
        requirePositive("--seeds", seedCount);
        requirePositive("--threads", threadCount);
        requirePositive("--max-failures", maxFailureCount);
        PrintWriter out = spec.commandLine().getOut();
        return seed == null ? runSeeds(out) : runSeed(seed, out);
    }

    private int runSeed(long selectedSeed, PrintWriter out) {
        try {
            long traceHash = 0;
            for (Profile profile : profiles) {
                out.println("profile=" + profile);
                Scenario.Result result = Scenario.run(selectedSeed, profile, initialRules, out::println);
                printCoverage(result.counters(), out);
                traceHash += result.traceHash();
            }
            out.printf("passed=1 failed=0 trace_hash=%016x%n", traceHash);
            return ExitStatus.SUCCESS;
        } catch (SimulationFailure failure) {
            failure.printStackTrace(out);
            out.flush();
            return ExitStatus.FAILURE;
        }
    }

    private int runSeeds(PrintWriter out) {
        // Every run injects faults, so its replicas log warnings that mean nothing by themselves.
        Logging.disableLoggers();
        long startNanos = System.nanoTime();
        var summary = SeedRunner.runSeeds(
                firstSeed, seedCount, profiles, initialRules, threadCount, maxFailureCount, new SeedRunner.Listener() {
                    private int passedCount;

                    @Override
                    public void onPassed(long passedSeed) {
                        if (++passedCount % PROGRESS_INTERVAL == 0) {
                            spec.commandLine().getErr().println(passedCount + " of " + seedCount + " seeds passed");
                        }
                    }

                    @Override
                    public void onFailed(long failedSeed, SimulationFailure failure) {
                        out.println("FAILED " + failure.getMessage());
                        // An exception that a race caused does not recur.
                        Throwable cause = failure.getCause();
                        if (cause != null) {
                            cause.printStackTrace(out);
                        }
                        out.println("  reproduce with: troth simulate --seed " + failedSeed
                                + (initialRules == null ? "" : " --rules-version " + initialRules.getVersion()));
                    }
                });
        printCoverage(summary.counters(), out);
        out.printf(
                "passed=%s failed=%s trace_hash=%016x seconds=%s%n",
                summary.passedCount(),
                summary.failures().size(),
                summary.traceHash(),
                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
        return summary.failures().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private void printCoverage(Map<String, Long> counters, PrintWriter out) {
        if (printsCoverage) {
            counters.forEach((name, count) -> out.printf("%12s  %s%n", count, name));
        }
    }

    private void requirePositive(String optionName, int value) {
        if (value < 1) {
            throw new ParameterException(spec.commandLine(), optionName + " must be at least 1, but is " + value);
        }
    }
}
