package dev.troth.testkit.load;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.checker.LogReplay;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs workloads one after another on a cluster, and checks all of their histories together. A check reads every log from
 * its first block, so one check per run would take quadratic time. A violation counts against every run.
 */
public final class BenchmarkSeries implements AutoCloseable {
    /** A run that refuses its load is correct, but its latency means nothing. */
    public static final double MIN_ACKNOWLEDGED_PERCENT = 99.9;

    private final Cluster cluster;
    private final LoadOptions options;
    private final Consumer<String> progress;
    private final ClusterClients clients;
    private final @Nullable FeedLog feeds;
    private final History history = new History();
    private final List<Benchmark.Result> results = new ArrayList<>();

    /** {@code progress} receives lines of text, from several threads. */
    public BenchmarkSeries(Cluster cluster, LoadOptions options, Consumer<String> progress) {
        this.cluster = cluster;
        this.options = options;
        this.progress = progress;
        this.clients = new ClusterClients(cluster, options.connectionCount());
        this.feeds = options.readFeeds() ? new FeedLog(progress) : null;
        if (feeds != null) {
            feeds.startPolling(clients, options.acknowledgeEffects());
        }
    }

    /** Returns false if the workload did not drain, which ends the series. */
    public boolean runWorkload(Workload workload) {
        // The long-lived rounds of the first run stay open.
        results.add(
                new Benchmark(cluster, workload, options, history, feeds, progress).run(clients, results.isEmpty()));
        return results.getLast().drained();
    }

    /** Returns each run's report, as testtools/README.md describes it. {@code correct} is the verdict. */
    public List<JsonObject> checkRuns() {
        List<String> violations = new ArrayList<>();
        if (results.stream().anyMatch(result -> result.missingReceiptCount() > 0)) {
            violations.add("missing_receipt");
        }
        JsonObject check = new JsonObject();
        if (results.getLast().drained()) {
            progress.accept("checking the history");
            checkHistory(results.getLast(), check, violations);
        } else {
            violations.add("drain_timeout");
        }
        return results.stream()
                .map(Benchmark.Result::report)
                .map(report -> report.mergeIn(check)
                        .put(
                                "valid",
                                violations.isEmpty()
                                        && report.getDouble("timely_acknowledged_percent") >= MIN_ACKNOWLEDGED_PERCENT)
                        .put("correct", violations.isEmpty())
                        .put("violations", new JsonArray(violations)))
                .toList();
    }

    @Override
    public void close() {
        if (feeds != null) {
            feeds.close();
        }
        clients.close();
    }

    private void checkHistory(Benchmark.Result last, JsonObject report, List<String> violations) {
        long startNanos = System.nanoTime();
        HistoryChecker checker = new HistoryChecker(cluster.getFederation()).withSettledBy(last.lastDeadlineMillis());
        ClosingLog closing = new ClosingLog(results.stream()
                .flatMap(result -> result.timings().stream())
                .map(RoundTiming::roundId)
                .toList());
        CheckReport check = last.verifier()
                .checkHistory(options.replay() ? checker.withReplay(LogReplay::new) : checker, closing::addBlock);
        results.forEach(result ->
                result.report().put("trace", new TraceReport(result.timings(), closing::getMessages).describe()));
        progress.accept(check.toString());
        check.violationCounts()
                .keySet()
                .forEach(failed -> violations.add(failed.name().toLowerCase(Locale.ROOT)));
        List<String> unavailableReplicas = last.verifier().getUnavailableReplicas();
        unavailableReplicas.forEach(progress);
        // On other hosts, faults are injected from outside, and a replica may be down on purpose.
        if (last.local() && !unavailableReplicas.isEmpty()) {
            violations.add("replica_unavailable");
        }
        report.put("unavailable_replicas", unavailableReplicas.size())
                .put("checked_pledges", check.pledgeCount())
                .put("checked_blocks", check.blockCount())
                .put("checked_receipts", check.receiptCount())
                .put("replayed", options.replay())
                .put("check_s", Math.round((System.nanoTime() - startNanos) / 1e8) / 10.0);
    }
}
