package dev.troth.testkit.load;

import dev.troth.checker.history.History;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.testkit.workload.Workload;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Measures one workload on a running cluster, and records what its clients saw. */
final class Benchmark {
    /** Lets the last announcements reach every organization before the first pledge. */
    private static final Duration SETUP_MARGIN = Duration.ofSeconds(2);

    /** @param local whether every replica ran on this host */
    record Result(
            JsonObject report,
            boolean drained,
            long missingReceiptCount,
            long lastDeadlineMillis,
            boolean local,
            List<RoundTiming> timings) {}

    private final Cluster cluster;
    private final Workload workload;
    private final LoadOptions options;
    private final Consumer<String> progress;
    private final List<String> organizationIds;
    private final RequestFactory requests;
    private final UsageMonitor usage;
    private final History history;
    private final @Nullable FeedLog feeds;

    Benchmark(
            Cluster cluster,
            Workload workload,
            LoadOptions options,
            History history,
            @Nullable FeedLog feeds,
            Consumer<String> progress) {
        this.feeds = feeds;
        this.history = history;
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

    Result run(ClusterClients clients, boolean opensLongLivedRounds) {
        if (!workload.faults().isEmpty() && !usage.isLocal()) {
            throw new IllegalArgumentException("injecting faults needs every replica to be running on this host");
        }
        Provisioner provisioner = new Provisioner(workload, requests, clients, history);
        progress.accept("creating " + workload.resources().size() + " resources");
        Duration requestInterval = provisioner.createResources();
        List<String> tokens =
                provisioner.createTokens(options.agentTokens() && options.transport() != LoadOptions.Transport.STREAM);
        if (opensLongLivedRounds && options.openRoundCount() > 0) {
            progress.accept("opening " + options.openRoundCount() + " long-lived rounds");
            requestInterval = provisioner.openLongLivedRounds(options.openRoundCount());
        }
        try (PledgeSender sender = createSender(clients, tokens)) {
            return runLoad(clients, provisioner, sender, getSetupTime(provisioner, requestInterval));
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

    private Result runLoad(ClusterClients clients, Provisioner provisioner, PledgeSender sender, Duration setupTime) {
        long initialStoredBytes = UsageMonitor.measureStoredBytes(cluster);
        System.gc(); // Promotes the workload now, instead of during the measurement.
        progress.accept(
                "opening " + workload.rounds().size() + " rounds; the load starts in " + setupTime.toSeconds() + " s");
        RunClock clock = new RunClock(setupTime);
        try (OutcomeLog outcomes = new OutcomeLog(requests.getRoundIds(), clients, history, clock, progress)) {
            outcomes.subscribe();
            return measureLoad(clients, provisioner, sender, clock, outcomes, initialStoredBytes);
        }
    }

    private Result measureLoad(
            ClusterClients clients,
            Provisioner provisioner,
            PledgeSender sender,
            RunClock clock,
            OutcomeLog outcomes,
            long initialStoredBytes) {
        Measurement measurement = new LoadDriver(workload, options, clock, usage, progress)
                .run(cluster, requests, sender, outcomes, () -> provisioner.openRounds(clock));

        if (feeds != null && measurement.drained()) {
            waitForEffects(feeds, outcomes, clock);
        }
        boolean drained = measurement.drained()
                && (feeds == null
                        || clock.waitUntil(
                                feeds::areAcknowledgementsDrained,
                                clock.getNanos() + options.drainTimeout().toNanos()));

        RoundReport rounds =
                new RoundReport(workload, requests.getRoundIds(), organizationIds, measurement, feeds, clock);
        JsonObject report =
                describeMeasurement(measurement, rounds, UsageMonitor.measureStoredBytes(cluster) - initialStoredBytes);
        report.put("measure_start_millis", clock.toEpochMillis(workload.measureStartNanos()))
                .put("measure_end_millis", clock.toEpochMillis(workload.measureEndNanos()));
        if (feeds != null && options.acknowledgeEffects()) {
            report.put("acknowledged_effects", feeds.getAcknowledgedCount());
        }
        // The check can take minutes or fail to read a log, which must not lose the measurement.
        progress.accept("unchecked report: " + report.encode());
        RunVerifier verifier = new RunVerifier(workload, requests, clients, measurement.pledges(), history);
        if (measurement.drained()) {
            progress.accept("resending pledges and sampling reads");
            verifier.collectObservations(sender);
        }
        outcomes.flushReports();
        return new Result(
                report,
                drained,
                measurement.pledges().getMissingReceiptCount(),
                clock.toEpochMillis(workload.getLastDeadlineNanos()),
                usage.isLocal(),
                rounds.getTimings());
    }

    /** A deferred effect reaches its feed after the outcome. */
    private void waitForEffects(FeedLog feedLog, OutcomeLog outcomes, RunClock clock) {
        List<String> roundIds = requests.getRoundIds();
        long timeoutNanos = clock.getNanos() + options.drainTimeout().toNanos();
        for (int index = 0; index < roundIds.size(); index++) {
            String roundId = roundIds.get(index);
            long committedKw = outcomes.getSummary(index).getCommittedKw();
            clock.waitUntil(
                    () -> committedKw == 0
                            || !feedLog.listDeliveries(roundId, committedKw).isEmpty(),
                    timeoutNanos);
        }
    }

    private JsonObject describeMeasurement(Measurement measurement, RoundReport rounds, long storedBytes) {
        PledgeReport pledges = new PledgeReport(workload, organizationIds, measurement);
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
                .put("outcome_interruptions", measurement.outcomes().getInterruptionCount())
                .put("gates", rounds.describeGates(pledges))
                .put("other_rounds", rounds.describeOtherGroups())
                .put("faults", pledges.describeFaults())
                .put("slowest_pledges", pledges.describeSlowest())
                .put("slowest_rounds", rounds.describeSlowest())
                .put("timeline", TimelineReport.describe(samples, pledges, rounds));
    }
}
