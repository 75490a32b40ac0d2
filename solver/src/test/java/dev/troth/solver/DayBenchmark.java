package dev.troth.solver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.day.DayVerifier;
import dev.troth.core.day.GreedyBaseline;
import dev.troth.core.day.Verdict;
import dev.troth.proto.DayProposal;
import dev.troth.proto.DayResult;
import dev.troth.solver.GridDays.Scenario;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/**
 * Solves each scenario with 40, 400 and 4,000 resources and 92, 96 and 100 intervals, each in a new JVM, and prints a row for
 * each. Times other than solve_ms are the thread's CPU time, and so is the solver's timeout, so other processes change no gap. It needs Linux, and runs only by name: {@code ./mvnw -Dquick verify -pl solver -am -Dtest=DayBenchmark}.
 */
class DayBenchmark {
    private static final int FIRST_SEED = Integer.getInteger("troth.day.seed", 2_000);
    private static final int VERIFICATION_COUNT = 15;

    @Test
    void measureDays() throws Exception {
        System.out.println(
                "scenario resources intervals seed pledges compile_ms solve_ms solve_cpu_ms outcome gap_percent proposal_kb"
                        + " first_verify_ms verify_ms baseline_ms baseline_gap_percent peak_mib");
        int seed = FIRST_SEED;
        for (String resourceCount : new String[] {"4000", "400", "40"}) {
            for (Scenario scenario : Scenario.values()) {
                for (String intervalCount : new String[] {"92", "96", "100"}) {
                    runProcess(scenario.name(), resourceCount, intervalCount, Integer.toString(seed++));
                }
            }
        }
    }

    private static void runProcess(String... arguments) throws Exception {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-Xms32m",
                "-Xmx160m",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                DayBenchmark.class.getName());
        builder.command().addAll(Arrays.asList(arguments));
        Process process = builder.redirectErrorStream(true).start();
        System.out.print(new String(process.getInputStream().readAllBytes(), UTF_8));
        assertThat(process.waitFor()).isZero();
    }

    /** Takes a scenario, a resource count, an interval count and a seed. */
    public static void main(String[] arguments) throws IOException {
        var row = new StringJoiner(" ").add(String.join(" ", arguments));
        DayVerifier verifier = compileDay(arguments, row);
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        DayProposal proposal = DaySolver.solveDay(verifier, SolverOptions.DEFAULT.withClock(DayBenchmark::getCpuNanos));
        row.add(formatMillis(System.nanoTime() - startNanos)).add(formatMillis(getCpuNanos() - startCpuNanos));
        double bound = Double.NaN;
        if (proposal == null) {
            row.add("None NaN NaN NaN NaN");
        } else {
            bound = measureVerification(verifier, proposal, row);
        }
        startNanos = getCpuNanos();
        long[] baselineKw = GreedyBaseline.selectPledges(verifier);
        row.add(formatMillis(getCpuNanos() - startNanos));
        row.add(formatGap(
                baselineKw == null
                        ? Double.NaN
                        : verifier.computeCost(baselineKw).doubleValue(),
                bound));
        System.out.println(row.add(Long.toString(readPeakKib() / 1_024)));
    }

    private static DayVerifier compileDay(String[] arguments, StringJoiner row) {
        DayBuilder day = GridDays.generateDay(
                Scenario.valueOf(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                Long.parseLong(arguments[3]));
        long startNanos = getCpuNanos();
        DayVerifier verifier = day.buildVerifier();
        row.add(Integer.toString(day.pledges.size())).add(formatMillis(getCpuNanos() - startNanos));
        return verifier;
    }

    /** Returns the lower bound, or NaN for an infeasible day. */
    private static double measureVerification(DayVerifier verifier, DayProposal proposal, StringJoiner row) {
        long[] durationsNanos = new long[VERIFICATION_COUNT];
        Verdict verdict = null;
        for (int run = 0; run < durationsNanos.length; run++) {
            long startNanos = getCpuNanos();
            verdict = verifier.verifyProposal(proposal);
            durationsNanos[run] = getCpuNanos() - startNanos;
        }
        assertThat(verdict).isNotInstanceOf(Verdict.Rejected.class);
        double cost = Double.NaN;
        double bound = Double.NaN;
        if (verdict instanceof Verdict.Valid(DayResult result)) {
            cost = Double.parseDouble(result.getCost());
            bound = Double.parseDouble(result.getLowerBound());
        }
        row.add(verdict.getClass().getSimpleName())
                .add(formatGap(cost, bound))
                .add(Integer.toString(proposal.getSerializedSize() / 1_000))
                .add(formatMillis(durationsNanos[0]));
        Arrays.sort(durationsNanos);
        row.add(formatMillis(durationsNanos[VERIFICATION_COUNT / 2]));
        return bound;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long readPeakKib() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }

    private static String formatGap(double cost, double bound) {
        return String.format(Locale.ROOT, "%.3f", 100 * (cost - bound) / Math.abs(bound));
    }

    private static String formatMillis(long nanos) {
        return Long.toString(nanos / 1_000_000);
    }
}
