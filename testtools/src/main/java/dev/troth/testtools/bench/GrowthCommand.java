package dev.troth.testtools.bench;

import static dev.troth.testtools.bench.Ranges.requireInRange;

import dev.troth.cli.common.ExitStatus;
import dev.troth.cli.common.Logging;
import dev.troth.testkit.growth.Cost;
import dev.troth.testkit.growth.FederationSize;
import dev.troth.testkit.growth.GrowthRun;
import dev.troth.testkit.load.BenchmarkSeries;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Simulates a baseline and two larger federations, each on a thread of its own, and compares their costs. */
@Command(name = "growth", description = "The cost of a pledge in a small and a large federation, in the simulation.")
final class GrowthCommand implements Callable<Integer> {
    private static final int MAX_ORGANIZATION_COUNT = 999;
    private static final int MAX_AGENT_COUNT = 1_000_000;

    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli injects it.
    CommandSpec spec;

    @Option(names = "--organizations", paramLabel = "N", description = "Of the baseline. Default: 60.")
    int organizationCount = 60;

    @Option(names = "--agents", paramLabel = "N", description = "Of the baseline. Default: 4000.")
    int agentCount = 4_000;

    @Option(names = "--rate", paramLabel = "N", description = "Pledges a second in the baseline. Default: 5560.")
    int pledgesPerSecond = 5_560;

    @Option(names = "--open-rounds", paramLabel = "N", description = "Of the baseline. Default: 50000.")
    int openRoundCount = 50_000;

    @Option(names = "--large-organizations", paramLabel = "N", description = "Default: 200.")
    int largeOrganizationCount = 200;

    @Option(names = "--large-agents", paramLabel = "N", description = "Default: 100000.")
    int largeAgentCount = 100_000;

    @Option(names = "--millis", paramLabel = "N", description = "The virtual time to measure. Default: 500.")
    int durationMillis = 500;

    @Option(names = "--seed", paramLabel = "N", description = "Default: 1.")
    long seed = 1;

    private final long startNanos = System.nanoTime();

    @Override
    public Integer call() {
        var baselineSize = new FederationSize(
                requireInRange("--organizations", organizationCount, 2, MAX_ORGANIZATION_COUNT),
                requireInRange("--agents", agentCount, organizationCount, MAX_AGENT_COUNT),
                requireInRange("--rate", pledgesPerSecond, 100, 100_000),
                requireInRange("--open-rounds", openRoundCount, 0, 1_000_000));
        requireInRange("--large-organizations", largeOrganizationCount, organizationCount, MAX_ORGANIZATION_COUNT);
        requireInRange("--large-agents", largeAgentCount, largeOrganizationCount, MAX_AGENT_COUNT);
        requireInRange("--millis", durationMillis, 100, 60_000);

        Logging.disableLoggers();
        CompletableFuture<GrowthRun.Result> baseline = startRun("baseline", baselineSize);
        Map<String, CompletableFuture<GrowthRun.Result>> runs = new LinkedHashMap<>();
        runs.put("baseline", baseline);
        runs.put("scaled_rate", startRun("scaled_rate", baselineSize.scaleTo(largeOrganizationCount, largeAgentCount)));
        runs.put(
                "same_rate",
                startRun(
                        "same_rate",
                        new FederationSize(largeOrganizationCount, largeAgentCount, pledgesPerSecond, openRoundCount)));

        JsonObject report = new JsonObject().put("workload", spec.name());
        runs.forEach((name, run) -> report.put(name, describeResult(run.join(), baseline.join())));
        boolean correct =
                runs.values().stream().allMatch(run -> run.join().check().isCorrect());
        boolean valid = correct
                && runs.values().stream()
                        .map(CompletableFuture::join)
                        .allMatch(result -> 100.0 * result.acceptedCount() / result.pledgeCount()
                                >= BenchmarkSeries.MIN_ACKNOWLEDGED_PERCENT);
        spec.commandLine()
                .getOut()
                .println(report.put("valid", valid).put("correct", correct).encode());
        return correct ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private CompletableFuture<GrowthRun.Result> startRun(String name, FederationSize size) {
        return CompletableFuture.supplyAsync(
                () -> GrowthRun.run(
                        size,
                        Duration.ofMillis(durationMillis),
                        seed,
                        line -> spec.commandLine()
                                .getErr()
                                .printf("%6.1f s  %s: %s%n", (System.nanoTime() - startNanos) / 1e9, name, line)),
                task -> Thread.ofPlatform().name(name).daemon().start(task));
    }

    private static JsonObject describeResult(GrowthRun.Result result, GrowthRun.Result baseline) {
        FederationSize size = result.size();
        return new JsonObject()
                .put("organizations", size.organizationCount())
                .put("agents", size.agentCount())
                .put("rate", size.pledgesPerSecond())
                .put("open_rounds", size.openRoundCount())
                .put("pledges", result.pledgeCount())
                .put("accepted_pledges", result.acceptedCount())
                .put("finalized_rounds", result.check().finalizedRoundCount())
                .put("per_pledge", describeCosts(result::getCostPerPledge))
                .put("ratio", describeCosts(cost -> result.getCostPerPledge(cost) / baseline.getCostPerPledge(cost)));
    }

    private static JsonObject describeCosts(ToDoubleFunction<Cost> getValue) {
        JsonObject json = new JsonObject();
        for (Cost cost : Cost.values()) {
            json.put(cost.name().toLowerCase(Locale.ROOT), Math.round(getValue.applyAsDouble(cost) * 100) / 100.0);
        }
        return json;
    }
}
