package dev.troth.cli.bench;

import static dev.troth.cli.bench.Ranges.requireInRange;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Text;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.injector.HostInjector;
import dev.troth.testkit.load.BenchmarkSeries;
import dev.troth.testkit.load.LoadOptions;
import dev.troth.testkit.load.SharedStart;
import dev.troth.testkit.matrix.CellResult;
import dev.troth.testkit.matrix.MatrixAnalysis;
import dev.troth.testkit.matrix.MatrixRun;
import dev.troth.testkit.workload.MatrixWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The fault matrix on real processes: one load generator, an injector on each host, and a report that joins their output. */
@Command(
        name = "faults",
        description = "Measure each fault of one machine under load.",
        subcommands = {
            FaultsCommand.LoadCommand.class,
            FaultsCommand.InjectCommand.class,
            FaultsCommand.ReportCommand.class
        })
final class FaultsCommand {
    @Command(
            name = "load",
            description = "Send the traffic of a fault plan, check the history, and print one line of JSON.")
    static final class LoadCommand implements Callable<Integer> {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Mixin
        FaultPlanOptions planOptions = new FaultPlanOptions();

        @Option(names = "--rate", paramLabel = "N", description = "Steady pledges a second. Default: ${DEFAULT-VALUE}.")
        int pledgesPerSecond = 5_560;

        @Mixin
        SenderOptions senderOptions = new SenderOptions();

        @Override
        public Integer call() {
            Cluster cluster = Cluster.open(planOptions.directory);
            Instant start = planOptions.getStart();
            FaultPlan plan = planOptions.createPlan(cluster);
            Workload workload =
                    MatrixWorkload.create(createTraffic(cluster, plan.timing().warmup()), plan);
            LoadOptions options = senderOptions.toLoadOptions(
                    /* grid= */ true, workload.pledges().size());
            Consumer<String> progress = line -> spec.commandLine()
                    .getErr()
                    .printf(
                            "%5d s  %s%n",
                            Duration.between(start, Instant.now()).toSeconds(), line);
            try (var series = new BenchmarkSeries(cluster, options, progress)) {
                series.runWorkload(workload, new SharedStart(start, planOptions.seed));
                JsonObject figures = new MatrixAnalysis(plan, workload, series.getLastRecord()).describeRun();
                progress.accept("unchecked cells: " + figures.encode());
                JsonObject report = series.checkRuns().getFirst().mergeIn(figures);
                spec.commandLine().getOut().println(report.encode());
                return report.getBoolean("correct") ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
            }
        }

        private Traffic createTraffic(Cluster cluster, Duration warmup) {
            return new Traffic(
                    cluster.getOrganizations().stream()
                            .map(ClusterOrganization::id)
                            .toList(),
                    requireInRange("--rate", pledgesPerSecond, 100, Ranges.MAX_RATE),
                    /* meanRoundSize= */ 40,
                    warmup,
                    warmup.dividedBy(2),
                    /* grid= */ true,
                    planOptions.seed);
        }
    }

    @Command(
            name = "inject",
            description = "Apply a fault plan to the replicas of this test host, and print a log in JSON lines."
                    + " It needs root, kills the replicas and deletes their data.")
    static final class InjectCommand implements Callable<Integer> {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Mixin
        FaultPlanOptions planOptions = new FaultPlanOptions();

        @Option(
                names = "--host",
                paramLabel = "HOST",
                required = true,
                description = "This host's name in the cluster.")
        String host = "";

        @Option(
                names = "--launcher",
                paramLabel = "FILE",
                required = true,
                description = "The troth command that restarts the replicas. It may belong to another release.")
        Path launcher = Path.of("");

        // Adds the clock cells. It is off because network namespaces share the machine's clock with every other
        // program; turn it on for a host that runs nothing else. See journal/fault-matrix.md.
        @Option(
                names = "--step-clock",
                description = "Let clock faults set the clock of this whole machine. Default: skip them.")
        boolean stepsClock;

        @Override
        public Integer call() throws IOException {
            if (!Files.isExecutable(launcher)) {
                throw new IllegalArgumentException("--launcher=" + launcher + " is not an executable file");
            }
            Cluster cluster = Cluster.open(planOptions.directory);
            FaultPlan plan = planOptions.createPlan(cluster);
            try (var monitor = new ClusterMonitor(cluster)) {
                new HostInjector(cluster, monitor, host, launcher, planOptions.getStart(), stepsClock)
                        .run(
                                plan,
                                entry -> spec.commandLine()
                                        .getOut()
                                        .println(entry.toJson().encode()));
            }
            return ExitStatus.SUCCESS;
        }
    }

    @Command(name = "report", description = "Print each run's summary, and each cell's worst figures over the runs.")
    static final class ReportCommand implements Callable<Integer> {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Parameters(
                paramLabel = "DIRECTORY",
                arity = "1..*",
                description = "One for each run, with the output of load and of every injector in *.jsonl files.")
        List<Path> directories = List.of();

        @Override
        public Integer call() throws IOException {
            PrintWriter out = spec.commandLine().getOut();
            Map<String, CellResult> worstResults = new TreeMap<>();
            boolean correct = true;
            for (Path directory : directories) {
                MatrixRun run = MatrixRun.read(directory);
                out.println(directory + ": " + run.describeSummary().encode());
                run.listIrregularities().forEach(line -> out.println("  " + Text.sanitize(line)));
                run.listResults()
                        .forEach(result -> worstResults.merge(result.cellName(), result, CellResult::combineWorst));
                correct &= run.isCorrect();
            }
            CellTable.print(List.copyOf(worstResults.values()), out);
            return correct ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }
    }
}
