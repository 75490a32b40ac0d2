package dev.troth.testtools.simulation;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Logging;
import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.matrix.CellResult;
import dev.troth.testkit.simulation.SimulationFailure;
import dev.troth.testkit.simulation.federation.MatrixScenario;
import dev.troth.testtools.bench.Ranges;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description = "Measure each fault of one machine in simulated time. Exits with 1 if a cell misses a limit.")
final class SimulateFaultsCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec spec;

    @Option(
            names = "--cells",
            paramLabel = "REGEX",
            description =
                    "Run the cells whose name, such as delay-peers/leader/3/stampede, contains a match. Default: all.")
    Pattern cellPattern = Pattern.compile("");

    @Option(names = "--rate", paramLabel = "N", description = "Steady pledges a second. Default: ${DEFAULT-VALUE}.")
    int pledgesPerSecond = MatrixScenario.DEFAULT_PLEDGES_PER_SECOND;

    @Option(names = "--seed", paramLabel = "SEED", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--threads", paramLabel = "COUNT", description = "Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--logs", description = "Print the faults and the replicas' logs.")
    boolean printsLogs;

    @Override
    public Integer call() {
        Ranges.requireInRange("--rate", pledgesPerSecond, 100, 100_000);
        List<Cell> cells = Cell.select(cellPattern);
        if (!printsLogs) {
            Logging.disableLoggers();
        }
        List<CompletableFuture<Optional<CellResult>>> runs;
        try (ExecutorService pool =
                Executors.newFixedThreadPool(Ranges.requireInRange("--threads", threadCount, 1, 1_024))) {
            runs = cells.stream()
                    .map(cell -> CompletableFuture.supplyAsync(() -> runCell(cell), pool))
                    .toList();
        }
        List<CellResult> results =
                runs.stream().flatMap(run -> run.join().stream()).toList();
        CellTable.print(results, spec.commandLine().getOut());
        return results.size() == cells.size()
                        && results.stream()
                                .allMatch(result -> result.listMisses().isEmpty())
                ? ExitStatus.SUCCESS
                : ExitStatus.FAILURE;
    }

    private Optional<CellResult> runCell(Cell cell) {
        PrintWriter out = spec.commandLine().getOut();
        try {
            return Optional.of(MatrixScenario.run(cell, pledgesPerSecond, seed, printsLogs ? out::println : _ -> {}));
        } catch (SimulationFailure failure) {
            out.println("FAILED " + cell + ": " + failure.getMessage());
            return Optional.empty();
        }
    }
}
