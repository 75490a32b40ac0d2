package dev.troth.testkit.load;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.testkit.checker.CheckReport;
import dev.troth.testkit.checker.HistoryChecker;
import dev.troth.testkit.history.History;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Runs one workload against a running cluster, from set-up to the checker's verdict. */
public final class Benchmark {
    /** Lets the last announcements reach every organization before the first pledge. */
    private static final Duration SETUP_MARGIN = Duration.ofSeconds(2);

    /** A run that refuses its load is correct, but its latency means nothing. */
    private static final double MIN_ACKNOWLEDGED_PERCENT = 99.9;

    private final Cluster cluster;
    private final Workload workload;
    private final LoadOptions options;
    private final Consumer<String> progress;
    private final List<String> organizationIds;
    private final RequestFactory requests;
    private final UsageMonitor usage;
    private final History history = new History();

    /** {@code progress} receives lines of text, from several threads. */
    public Benchmark(Cluster cluster, Workload workload, LoadOptions options, Consumer<String> progress) {
        this.cluster = cluster;
        this.workload = workload;
        this.options = options;
        this.progress = progress;
        this.organizationIds =
                cluster.getOrganizations().stream().map(ClusterOrganization::id).toList();
        this.requests =
                new RequestFactory(workload, organizationIds, System.currentTimeMillis(), options.deliveryDelay());
        this.usage = new UsageMonitor(cluster);
    }

    /** Returns the report that docs/testing.md describes. Its {@code correct} field is the verdict. */
    public JsonObject run() {
        if (!workload.faults().isEmpty() && !usage.isLocal()) {
            throw new IllegalArgumentException("injecting faults needs every replica to be running on this host");
        }
        try (ClusterClients clients = new ClusterClients(cluster, options.connectionCount())) {
            Provisioner provisioner = new Provisioner(workload, requests, clients, history);
            progress.accept("creating " + workload.resources().size() + " resources");
            Duration requestInterval = provisioner.createResources();
            List<String> tokens = provisioner.createTokens(
                    options.agentTokens() && options.transport() != LoadOptions.Transport.STREAM);
            if (options.openRoundCount() > 0) {
                progress.accept("opening " + options.openRoundCount() + " long-lived rounds");
                requestInterval = provisioner.openLongLivedRounds(options.openRoundCount());
            }
            try (PledgeSender sender = createSender(clients, tokens)) {
                return runLoad(clients, provisioner, sender, getSetupTime(provisioner, requestInterval));
            }
        }
    }

    /** Deadlines are absolute, so the start must be fixed before the rounds are opened. */
    private Duration getSetupTime(Provisioner provisioner, Duration requestInterval) {
        Duration setupTime = options.setupTime();
        return setupTime != null
                ? setupTime
                : SETUP_MARGIN.plus(requestInterval.multipliedBy(provisioner.countInitialRounds()));
    }

    private PledgeSender createSender(ClusterClients clients, List<String> tokens) {
        return switch (options.transport()) {
            case STREAM -> new StreamSender(clients);
            case UNARY -> new UnarySender(clients, tokens);
            case HTTP -> new HttpSender(cluster, tokens);
        };
    }

    private JsonObject runLoad(
            ClusterClients clients, Provisioner provisioner, PledgeSender sender, Duration setupTime) {
        long initialStoredBytes = UsageMonitor.measureStoredBytes(cluster);
        System.gc(); // Promotes the workload now, instead of during the measurement.
        progress.accept(
                "opening " + workload.rounds().size() + " rounds; the load starts in " + setupTime.toSeconds() + " s");
        RunClock clock = new RunClock(setupTime);
        OutcomeLog outcomes = new OutcomeLog(workload, requests.getRoundIds(), clients, history, clock);
        outcomes.subscribe();
        Measurement measurement = new LoadDriver(workload, options, clock, usage, progress)
                .run(cluster, requests, sender, outcomes, () -> provisioner.openRounds(clock));

        JsonObject report =
                describeMeasurement(measurement, UsageMonitor.measureStoredBytes(cluster) - initialStoredBytes);
        // The check can take minutes or fail to read a log, which must not lose the measurement.
        progress.accept("unchecked report: " + report.encode());
        List<String> violations = new ArrayList<>();
        if (measurement.pledges().getMissingReceiptCount() > 0) {
            violations.add("missing_receipt");
        }
        if (measurement.drained()) {
            progress.accept("resending pledges and sampling reads");
            RunVerifier verifier = new RunVerifier(workload, requests, clients, measurement.pledges(), history);
            verifier.collectObservations(sender);
            progress.accept("checking the history");
            verify(verifier, clock.toEpochMillis(workload.getLastDeadlineNanos()), report, violations);
        } else {
            violations.add("drain_timeout");
        }
        boolean valid =
                violations.isEmpty() && report.getDouble("timely_acknowledged_percent") >= MIN_ACKNOWLEDGED_PERCENT;
        return report.put("valid", valid)
                .put("correct", violations.isEmpty())
                .put("violations", new JsonArray(violations));
    }

    private void verify(RunVerifier verifier, long settledByMillis, JsonObject report, List<String> violations) {
        long startNanos = System.nanoTime();
        HistoryChecker checker = new HistoryChecker(cluster.getFederation()).withSettledBy(settledByMillis);
        CheckReport check = verifier.checkHistory(options.replay() ? checker.withReplay() : checker);
        progress.accept(check.toString());
        check.violationCounts()
                .keySet()
                .forEach(failed -> violations.add(failed.name().toLowerCase(Locale.ROOT)));
        List<String> unavailableReplicas = verifier.getUnavailableReplicas();
        unavailableReplicas.forEach(progress);
        // On other hosts, faults are injected from outside, and a replica may be down on purpose.
        if (usage.isLocal() && !unavailableReplicas.isEmpty()) {
            violations.add("replica_unavailable");
        }
        report.put("unavailable_replicas", unavailableReplicas.size())
                .put("checked_pledges", check.pledgeCount())
                .put("checked_blocks", check.blockCount())
                .put("checked_receipts", check.receiptCount())
                .put("replayed", options.replay())
                .put("check_s", Math.round((System.nanoTime() - startNanos) / 1e8) / 10.0);
    }

    private JsonObject describeMeasurement(Measurement measurement, long storedBytes) {
        PledgeReport pledges = new PledgeReport(workload, organizationIds, measurement);
        RoundReport rounds = new RoundReport(workload, requests.getRoundIds(), measurement);
        JsonObject json = new JsonObject()
                .put("system", "troth")
                .put("workload", workload.name())
                .put("batch", options.transport() == LoadOptions.Transport.STREAM)
                .put("interface", options.transport().name().toLowerCase(Locale.ROOT))
                .put("organizations", organizationIds.size())
                .put("replicas", cluster.getReplicas().size())
                .put("connections", options.connectionCount())
                .put("open_rounds", options.openRoundCount());
        pledges.writeSummary(json);
        rounds.writeSummary(json);

        List<UsageMonitor.Sample> samples = measurement.samples();
        return json.mergeIn(samples.getLast().describeSince(samples.getFirst(), pledges.getOfferedCount()))
                .put(
                        "stored_bytes_per_pledge",
                        usage.isLocal()
                                ? storedBytes / Math.max(1, workload.pledges().size())
                                : null)
                .put("dispatch_lag_max_ms", Latencies.toMillis(measurement.maxDispatchLagNanos()))
                .put("setup_overrun_ms", Latencies.toMillis(measurement.setupOverrunNanos()))
                .put("other_rounds", rounds.describeOtherGroups())
                .put("faults", pledges.describeFaults())
                .put("slowest_pledges", pledges.describeSlowest())
                .put("slowest_rounds", rounds.describeSlowest())
                .put("timeline", TimelineReport.describe(samples, pledges, rounds));
    }
}
