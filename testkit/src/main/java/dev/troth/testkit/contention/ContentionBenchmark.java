package dev.troth.testkit.contention;

import dev.troth.core.rules.Rules;
import java.util.List;
import java.util.Locale;

/** Prints how long contended rounds take to close, and how their outcomes differ from exact priority. See {@code tools/contention-benchmark}. */
public final class ContentionBenchmark {
    private static final int ROUNDS_PER_RESOURCE = 30;

    private ContentionBenchmark() {}

    public static void main(String[] arguments) {
        Rules rules = Rules.decode(Integer.getInteger("rules-version", Rules.NEWEST.getVersion()), "-Drules-version");
        System.out.println(
                "market wait_ms seed rounds p50_ms p99_ms max_ms finalized oracle_finalized expired other_status_pct"
                        + " other_selection_pct avoidable excess messages lead_cpu_ms closing_cpu_ms");
        for (String name : listValues("markets", "control,uniform")) {
            for (String waitMillis : listValues("priority-waits", "0")) {
                for (int seed = 1; seed <= Integer.getInteger("seeds", 3); seed++) {
                    var settings = new ContentionRun.Settings(
                            rules,
                            seed,
                            Long.parseLong(waitMillis),
                            Integer.getInteger("paused-index", -1),
                            Long.getLong("pause-offset-millis", 0),
                            Boolean.getBoolean("cpu-time"));
                    printResult(
                            name + " " + waitMillis + " " + seed,
                            ContentionRun.closeMarket(createMarket(name, seed), settings));
                }
            }
        }
    }

    private static List<String> listValues(String property, String defaultValues) {
        return List.of(System.getProperty(property, defaultValues).split(",", -1));
    }

    private static Market createMarket(String name, long seed) {
        int homeCount = Integer.getInteger("homes", 2);
        int resourceCount = Integer.getInteger("resources", 4_000);
        return switch (name) {
            case "uniform" -> Market.createUniform(homeCount, resourceCount, ROUNDS_PER_RESOURCE, 1, seed);
            case "control" ->
                Market.createUniform(homeCount, resourceCount, ROUNDS_PER_RESOURCE, ROUNDS_PER_RESOURCE, seed);
            case "skewed" ->
                Market.createSkewed(homeCount, resourceCount, Integer.getInteger("demand-percent", 150), seed);
            case "chain" -> Market.createChain(homeCount, resourceCount - 1);
            default ->
                throw new IllegalArgumentException(
                        "-Dmarkets has " + name + ", which is not control, uniform, skewed or chain");
        };
    }

    private static void printResult(String label, ContentionRun.Result result) {
        int roundCount = result.outcomes().size();
        System.out.printf(
                Locale.ROOT,
                "%s %d %d %d %d %d %d %d %.2f %.2f %d %d %d %d %d%n",
                label,
                roundCount,
                result.getDelayMillis(0.5),
                result.getDelayMillis(0.99),
                result.getDelayMillis(1),
                result.countFinalized(),
                SequentialOracle.clearRounds(result.market()).values().stream()
                        .filter(selected -> !selected.isEmpty())
                        .count(),
                result.outcomes().stream()
                        .filter(ContentionRun.Outcome::isExpired)
                        .count(),
                100.0 * result.countDifferences(/* comparesSelections= */ false) / roundCount,
                100.0 * result.countDifferences(/* comparesSelections= */ true) / roundCount,
                result.listAvoidableAborts().size(),
                result.countExcessUnits(),
                result.messageCount(),
                result.leadCpuMillis(),
                result.closingCpuMillis());
    }
}
