package dev.troth.testkit.load;

import dev.troth.checker.evidence.Evidence;
import dev.troth.checker.history.History;
import dev.troth.node.deployment.Cluster;
import dev.troth.testkit.checker.EvidenceCheck;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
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
        this.feeds = options.readFeeds() ? new FeedLog(clients, options, progress) : null;
        if (feeds != null) {
            feeds.startPolling();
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
    public List<JsonObject> checkRuns() throws IOException {
        List<String> violations = findClientViolations();
        JsonObject check = new JsonObject();
        if (results.getLast().drained()) {
            Evidence evidence = new Evidence(Files.createTempDirectory("troth-evidence"));
            try {
                checkHistory(evidence, check, violations);
            } finally {
                evidence.delete();
            }
        }
        return describeRuns(check, violations);
    }

    /** Adds the history to {@code evidence} for a later check. Returns each run's report, without a verdict unless it has failed. */
    public List<JsonObject> exportRuns(Evidence evidence) throws IOException {
        progress.accept("exporting the history");
        Benchmark.Result last = results.getLast();
        evidence.addHistory(history, last.drained() ? last.lastDeadlineMillis() : Long.MIN_VALUE);
        List<String> violations = findClientViolations();
        List<JsonObject> reports = describeRuns(new JsonObject(), violations);
        if (violations.isEmpty()) {
            reports.forEach(report -> report.remove("correct"));
        }
        return reports;
    }

    @Override
    public void close() {
        if (feeds != null) {
            feeds.close();
        }
        clients.close();
    }

    private List<String> findClientViolations() {
        List<String> violations = new ArrayList<>();
        if (results.stream().anyMatch(result -> result.missingReceiptCount() > 0)) {
            violations.add("missing_receipt");
        }
        if (!results.getLast().drained()) {
            violations.add("drain_timeout");
        }
        return violations;
    }

    private List<JsonObject> describeRuns(JsonObject check, List<String> violations) {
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

    private void checkHistory(Evidence evidence, JsonObject report, List<String> violations) throws IOException {
        progress.accept("exporting the history and the logs");
        Benchmark.Result last = results.getLast();
        evidence.addHistory(history, last.lastDeadlineMillis());
        ClosingLog closing = new ClosingLog(results.stream()
                .flatMap(result -> result.timings().stream())
                .map(RoundTiming::roundId)
                .toList());
        List<String> unavailableReplicas = LogExporter.exportLogs(cluster, evidence, closing::addBlock);
        results.forEach(result ->
                result.report().put("trace", new TraceReport(result.timings(), closing::getMessages).describe()));
        unavailableReplicas.forEach(progress);
        progress.accept("checking the history");
        report.mergeIn(EvidenceCheck.checkEvidence(evidence, options.replay(), progress))
                .put("unavailable_replicas", unavailableReplicas.size());
        report.getJsonArray("violations").forEach(violation -> violations.add((String) violation));
        // On other hosts, faults are injected from outside, and a replica may be down on purpose.
        if (last.local() && !unavailableReplicas.isEmpty()) {
            violations.add("replica_unavailable");
        }
    }
}
