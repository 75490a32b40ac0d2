package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.checker.evidence.Evidence;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.client.MarketDays;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.Effect;
import dev.troth.proto.Escrow;
import dev.troth.proto.Intervals;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.checker.EvidenceCheck;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Clears a {@link DayWorkload} at a cluster's first organization, as one round or as 96, and checks what the feeds return. */
public final class MarketDayBenchmark implements AutoCloseable {
    private static final long MIN_OPEN_MILLIS = 6_000;
    private static final long IDLE_PROBE_MILLIS = 3_000;
    private static final long EFFECT_TIMEOUT_MILLIS = 120_000;
    private static final int MAX_OUTSTANDING_PLEDGES = 20_000;
    private static final int FEED_PAGE_SIZE = 10_000;

    /** @param lastEffectNanos from the deadline until the feeds had returned every effect */
    private record Clearing(List<Round> rounds, List<Effect> effects, long lastEffectNanos) {}

    /** @param nanos from the deadline to the page's arrival */
    private record FeedPage(List<Effect> effects, long nanos) {}

    private final String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final long dayStartMillis =
            Instant.now().plus(Duration.ofDays(2)).truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    private final int pledgesPerSecond;
    private final Consumer<String> progress;
    private final ClusterClients clients;
    private final StreamSender stream;
    private final List<String> organizationIds;
    private final History history = new History();
    private final String[] feedCursors;
    private final ProbeRounds probes;
    private final Set<String> violations = new TreeSet<>();
    private int runCount;
    private long lastDeadlineMillis;

    /** @param pledgesPerSecond the least rate that the cluster accepts, from which the deadlines follow */
    public MarketDayBenchmark(Cluster cluster, int pledgesPerSecond, int probesPerSecond, Consumer<String> progress) {
        this.pledgesPerSecond = pledgesPerSecond;
        this.progress = progress;
        clients = new ClusterClients(cluster, 3);
        stream = new StreamSender(clients);
        organizationIds =
                cluster.getOrganizations().stream().map(ClusterOrganization::id).toList();
        feedCursors = organizationIds.stream().map(_ -> "").toArray(String[]::new);
        Window window = Window.newBuilder()
                .setStartMillis(dayStartMillis)
                .setEndMillis(dayStartMillis + DayWorkload.INTERVAL_MILLIS)
                .build();
        probes = new ProbeRounds(
                clients.getClient(0, 1),
                clients.getClient(organizationIds.size() - 1, 1),
                runId + "-probe",
                window,
                probesPerSecond);
    }

    /** Returns the latencies of small rounds without a day beside them, after as many that warm up this process. */
    public JsonObject measureIdleRounds() {
        sendIdleRounds();
        return sendIdleRounds();
    }

    private JsonObject sendIdleRounds() {
        return probes.measureRounds(
                0, new CompletableFuture<Void>().completeOnTimeout(null, IDLE_PROBE_MILLIS, TimeUnit.MILLISECONDS));
    }

    public JsonObject clearDay(int resourceCount, long seed) {
        JsonObject report = new JsonObject()
                .put("mode", "day")
                .put("resources", resourceCount)
                .put("seed", seed);
        DayWorkload workload = registerWorkload(resourceCount, seed);
        List<PledgeTerms> pledges = workload.getBidders().stream()
                .flatMap(bidder -> bidder.pledges().stream())
                .toList();
        long deadlineMillis = chooseDeadline(pledges.size());
        String roundId = openRound("day", workload.getTerms().toBuilder().setDeadlineMillis(deadlineMillis));
        Map<String, PledgeTerms> termsByPledgeId = submitPledges(pledges, _ -> roundId, report);
        Clearing clearing = awaitClearing(List.of(roundId), workload, deadlineMillis, report);
        Round round = clearing.rounds().getFirst();
        if (!round.hasDay()) {
            violations.add("day_not_finalized");
            return report.put("abort_reason", round.getAbortReason().name());
        }
        var dispatch = new DayDispatch(workload, clearing.effects());
        violations.addAll(dispatch.listViolations(round.getDay(), termsByPledgeId));
        OptionalDouble gap = MarketDays.computeGap(round.getDay());
        return dispatch.writeTo(report)
                .put("proven_gap_percent", gap.isPresent() ? Math.ceil(gap.getAsDouble() * 1e6) / 1e4 : null);
    }

    /**
     * Clears the same day as 96 capped rounds with one deadline. They know no groups and no zone limits. So a battery or a
     * factory offers each quarter that one of its runs covers, and a battery's pledges share its energy budget.
     */
    public JsonObject clearSeparateRounds(int resourceCount, long seed) {
        JsonObject report = new JsonObject()
                .put("mode", "separate_rounds")
                .put("resources", resourceCount)
                .put("seed", seed);
        DayWorkload workload = registerWorkload(resourceCount, seed);
        List<PledgeTerms> pledges = new ArrayList<>();
        List<Integer> intervalIndexes = new ArrayList<>();
        for (DayWorkload.Bidder bidder : workload.getBidders()) {
            Map<Integer, PledgeTerms> pledgesByInterval = new TreeMap<>();
            Escrow escrow = bidder.terms().getEnergyBudgetsCount() > 0 ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM;
            bidder.pledges()
                    .forEach(pledge -> workload.streamIntervals(pledge.getWindow())
                            .forEach(index -> pledgesByInterval.computeIfAbsent(
                                    index,
                                    _ -> pledge.toBuilder()
                                            .clearWindow()
                                            .clearGroup()
                                            .setEscrow(escrow)
                                            .build())));
            pledges.addAll(pledgesByInterval.values());
            intervalIndexes.addAll(pledgesByInterval.keySet());
        }
        long deadlineMillis = chooseDeadline(pledges.size());
        Intervals intervals = workload.getTerms().getIntervals();
        List<String> roundIds = IntStream.range(0, DayWorkload.INTERVAL_COUNT)
                .parallel()
                .mapToObj(index -> openRound(
                        "q%02d".formatted(index),
                        RoundTerms.newBuilder()
                                .setTargetKw(intervals.getTargetKw(index))
                                .setCapKw(intervals.getTargetKw(index))
                                .setMaxKw(intervals.getMaxKw(index))
                                .setWindow(workload.createWindow(index, index + 1))
                                .setDeadlineMillis(deadlineMillis)))
                .toList();
        submitPledges(pledges, index -> roundIds.get(intervalIndexes.get(index)), report);
        var dispatch = new DayDispatch(
                workload,
                awaitClearing(roundIds, workload, deadlineMillis, report).effects());
        if (dispatch.hasOverdrawnResource()) {
            violations.add("day_escrow");
        }
        return dispatch.writeTo(report);
    }

    /** Returns {@code correct} and {@code violations} for every run so far, with the history checker's if {@code readsLogs}. */
    public JsonObject checkRuns(boolean readsLogs) throws IOException {
        JsonObject report = new JsonObject().put("history_checked", readsLogs);
        if (readsLogs) {
            RunVerifier.waitUntilQuiescent(clients);
            Evidence evidence = new Evidence(Files.createTempDirectory("troth-evidence"));
            try {
                evidence.addHistory(history, lastDeadlineMillis);
                if (!LogExporter.exportLogs(clients.getCluster(), evidence, _ -> {})
                        .isEmpty()) {
                    violations.add("replica_unavailable");
                }
                report.mergeIn(EvidenceCheck.checkEvidence(evidence, false, progress));
                report.getJsonArray("violations").forEach(violation -> violations.add((String) violation));
            } finally {
                evidence.delete();
            }
        }
        return report.put("correct", violations.isEmpty()).put("violations", new JsonArray(List.copyOf(violations)));
    }

    @Override
    public void close() {
        stream.close();
        clients.close();
    }

    private String getNamePrefix() {
        return runId + "-" + runCount + "-";
    }

    private int getOrganizationIndex(String id) {
        return organizationIds.indexOf(Identifiers.getOrganizationId(id));
    }

    private DayWorkload registerWorkload(int resourceCount, long seed) {
        runCount++;
        var workload = new DayWorkload(organizationIds, resourceCount, dayStartMillis, seed, getNamePrefix());
        RequestPipeline.sendAll(workload.getBidders().size(), index -> {
            DayWorkload.Bidder bidder = workload.getBidders().get(index);
            return clients.getClient(getOrganizationIndex(bidder.resourceId()), index)
                    .putResource(PutResourceRequest.newBuilder()
                            .setName(Identifiers.getName(bidder.resourceId()))
                            .setTerms(bidder.terms())
                            .build());
        });
        return workload;
    }

    private long chooseDeadline(int pledgeCount) {
        lastDeadlineMillis = System.currentTimeMillis() + MIN_OPEN_MILLIS + 1_000L * pledgeCount / pledgesPerSecond;
        progress.accept("submitting " + pledgeCount + " pledges by " + Instant.ofEpochMilli(lastDeadlineMillis));
        return lastDeadlineMillis;
    }

    private String openRound(String suffix, RoundTerms.Builder terms) {
        Round round = await(clients.getClient(0, 0)
                .openRound(OpenRoundRequest.newBuilder()
                        .setName(getNamePrefix() + suffix)
                        .setTerms(terms)
                        .build()));
        history.record(new Observation.RoundOpened(round.getId(), round.getTerms()));
        return round.getId();
    }

    /** Returns the terms by pledge id. */
    private Map<String, PledgeTerms> submitPledges(
            List<PledgeTerms> pledges, IntFunction<String> roundIds, JsonObject report) {
        Map<String, PledgeTerms> termsByPledgeId = new ConcurrentHashMap<>();
        Duration duration = RequestPipeline.sendAll(pledges.size(), MAX_OUTSTANDING_PLEDGES, index -> {
            var request = SubmitPledgeRequest.newBuilder()
                    .setRoundId(roundIds.apply(index))
                    .setName(getNamePrefix() + index)
                    .setTerms(pledges.get(index))
                    .build();
            String resourceId = request.getTerms().getResource();
            String ownerId = Identifiers.getOrganizationId(resourceId);
            return stream.submit(getOrganizationIndex(resourceId), resourceId.hashCode() & Integer.MAX_VALUE, request)
                    .thenAccept(response -> {
                        if (!response.isAccepted()) {
                            throw new IllegalStateException("pledge " + request.getName()
                                    + " was not accepted; if it was late, lower --pledge-rate: " + response.error());
                        }
                        termsByPledgeId.put(Identifiers.join(ownerId, request.getName()), request.getTerms());
                        history.record(new Observation.PledgeReply(
                                ownerId, request, response.status(), PledgeSender.getErrorCode(response), null));
                    });
        });
        report.put("pledges", pledges.size()).put("submission_ms", duration.toMillis());
        return termsByPledgeId;
    }

    private Clearing awaitClearing(
            List<String> roundIds, DayWorkload workload, long deadlineMillis, JsonObject report) {
        CompletableFuture<Clearing> future = CompletableFuture.supplyAsync(
                () -> readClearing(roundIds, workload, deadlineMillis), Thread::startVirtualThread);
        JsonObject otherRounds = probes.measureRounds(deadlineMillis, future);
        Clearing clearing = await(future);
        clearing.rounds()
                .forEach(round -> history.record(new Observation.RoundRead(organizationIds.getFirst(), round)));
        report.put(
                        "deadline_to_decision_ms",
                        clearing.rounds().stream()
                                        .mapToLong(Round::getDecidedAtMillis)
                                        .max()
                                        .orElseThrow()
                                - deadlineMillis)
                .put("deadline_to_last_effect_ms", Latencies.toMillis(clearing.lastEffectNanos()))
                .put("effects", clearing.effects().size())
                .put("other_rounds", otherRounds);
        return clearing;
    }

    /** Reads every feed from before the deadline, until their effects add up to what the rounds have committed. */
    private Clearing readClearing(List<String> roundIds, DayWorkload workload, long deadlineMillis) {
        var pages = new LinkedBlockingQueue<FeedPage>();
        var isComplete = new AtomicBoolean();
        Set<String> roundIdSet = Set.copyOf(roundIds);
        List<CompletableFuture<Void>> readers = IntStream.range(0, organizationIds.size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> readFeed(index, roundIdSet, deadlineMillis, pages, isComplete),
                        Thread::startVirtualThread))
                .toList();
        try {
            List<Round> rounds = roundIds.stream().map(clients.getClient(0, 0)::awaitOutcome).toList().stream()
                    .map(TrothClient::await)
                    .toList();
            long missingKwIntervals = rounds.stream()
                    .mapToLong(round -> round.hasDay()
                            ? round.getDay().getCommittedKwList().stream()
                                    .mapToLong(Long::longValue)
                                    .sum()
                            : round.getCommittedKw())
                    .sum();
            List<Effect> effects = new ArrayList<>();
            long lastEffectNanos = 0;
            while (missingKwIntervals > 0) {
                FeedPage page = pages.poll(EFFECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
                if (page == null) {
                    throw new IllegalStateException(
                            "the feeds lack effects for " + missingKwIntervals + " kW x intervals");
                }
                effects.addAll(page.effects());
                missingKwIntervals -= page.effects().stream()
                        .mapToLong(effect -> effect.getKw()
                                * workload.streamIntervals(effect.getWindow()).count())
                        .sum();
                lastEffectNanos = Math.max(lastEffectNanos, page.nanos());
            }
            isComplete.set(true);
            readers.forEach(TrothClient::await);
            // The checks must see an effect beyond the committed total too.
            pages.forEach(page -> effects.addAll(page.effects()));
            return new Clearing(rounds, effects, lastEffectNanos);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while reading the effect feeds", e);
        } finally {
            isComplete.set(true);
        }
    }

    private void readFeed(
            int organizationIndex,
            Set<String> roundIds,
            long deadlineMillis,
            Queue<FeedPage> pages,
            AtomicBoolean isComplete) {
        ListEffectsResponse page;
        do {
            page = await(clients.getClient(organizationIndex, 2)
                    .listEffects(ListEffectsRequest.newBuilder()
                            .setAfter(feedCursors[organizationIndex])
                            .setLimit(FEED_PAGE_SIZE)
                            .setIncludeWarnings(false)
                            .setWaitMillis(200)
                            .build()));
            feedCursors[organizationIndex] = page.getNextCursor();
            List<Effect> effects = page.getEffectsList().stream()
                    .filter(effect -> roundIds.contains(effect.getRoundId()))
                    .toList();
            if (!effects.isEmpty()) {
                pages.add(new FeedPage(effects, ProbeRounds.getNanosSince(deadlineMillis)));
            }
        } while (page.getHasMore() || !isComplete.get());
    }
}
