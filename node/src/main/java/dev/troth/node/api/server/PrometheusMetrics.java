package dev.troth.node.api.server;

import com.google.protobuf.ProtocolMessageEnum;
import dev.troth.node.api.FeedCounts;
import dev.troth.node.api.Futures;
import dev.troth.node.api.MetricsSnapshot;
import dev.troth.node.api.MetricsSnapshot.Overdue;
import dev.troth.node.replica.StageTimer.Stage;
import dev.troth.node.runtime.Release;
import dev.troth.proto.ApiError;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.JsonLayout;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/** Times unary calls, and renders them with a {@link MetricsSnapshot} in the Prometheus text format. Thread-safe. */
final class PrometheusMetrics {
    static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final Duration[] LATENCY_BUCKETS = LongStream.of(5, 10, 25, 50, 100, 250, 500, 1_000, 5_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private static final Duration[] STAGE_BUCKETS = LongStream.of(
                    250, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 32_000, 64_000, 128_000, 256_000, 1_000_000)
            .mapToObj(micros -> Duration.of(micros, ChronoUnit.MICROS))
            .toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Map<String, Timer> timersByOutcome = new ConcurrentHashMap<>();
    private final Map<MultiGauge, ToDoubleFunction<PeerStatus>> peerGauges = new LinkedHashMap<>();
    private MetricsSnapshot snapshot =
            new MetricsSnapshot(ReplicaStatus.getDefaultInstance(), null, FeedCounts.NONE, 0, 0);

    <T> CompletableFuture<T> time(String method, Supplier<CompletableFuture<T>> call) {
        long startNanos = System.nanoTime();
        // Translating the failure here logs a defect once, before the timer and the transport both see it.
        return Futures.call(call).handle((value, failure) -> {
            ApiError error = failure == null ? null : Futures.toApiError(failure);
            String code = error == null
                    ? "OK"
                    : error.equals(Futures.CANCELLED)
                            ? "CANCELLED"
                            : JsonLayout.getEnumName(error.getCode().getValueDescriptor());
            getTimer(method, code).record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            if (error != null) {
                throw new ApiException(error);
            }
            return value;
        });
    }

    void addMeters(MeterBinder binder) {
        binder.bindTo(registry);
    }

    /** Returns a consumer of durations in nanoseconds. */
    ObjLongConsumer<Stage> createStageRecorder() {
        Map<Stage, Timer> timers = new EnumMap<>(Stage.class);
        for (Stage stage : Stage.values()) {
            timers.put(
                    stage,
                    Timer.builder("troth.stage")
                            .description("Duration of each stage of a block")
                            .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                            .serviceLevelObjectives(STAGE_BUCKETS)
                            .register(registry));
        }
        return (stage, nanos) -> Objects.requireNonNull(timers.get(stage)).record(nanos, TimeUnit.NANOSECONDS);
    }

    synchronized String scrape(MetricsSnapshot current) {
        // Binding loads JMX, which would otherwise delay every start of a replica.
        if (peerGauges.isEmpty()) {
            bindMeters();
        }
        snapshot = current;
        peerGauges.forEach((gauge, value) -> gauge.register(
                current.status().getPeersList().stream()
                        .<MultiGauge.Row<?>>map(peer ->
                                MultiGauge.Row.of(Tags.of("peer", peer.getOrganizationId()), value.applyAsDouble(peer)))
                        .toList(),
                true));
        return registry.scrape();
    }

    private Timer getTimer(String method, String code) {
        return timersByOutcome.computeIfAbsent(
                method + ' ' + code,
                _ -> Timer.builder("troth.request")
                        .description("Duration of unary API calls")
                        .tags("method", method, "code", code)
                        .serviceLevelObjectives(LATENCY_BUCKETS)
                        .register(registry));
    }

    private void bindMeters() {
        addStatusGauge("ready", "1 if the replica answers requests", status -> status.getReady() ? 1 : 0);
        addStatusGauge(
                "missing.copies",
                "Members that are not known to hold the state and every block",
                status -> status.getMembersCount() - status.getCompleteCopyCount());
        addStatusGauge(
                "spare.bytes",
                "Size of the second copies of blocks that a member lacks",
                status -> status.getSpareBytes());
        addStatusGauge(
                "leader",
                "1 if the replica leads",
                status -> status.getRole() == ReplicaRole.REPLICA_ROLE_LEADER ? 1 : 0);
        Gauge.builder("troth.release", () -> 1)
                .description("1, with the release that the replica runs as its label")
                .tag("release", Release.VERSION)
                .register(registry);
        addStatusGauge("rules.version", "Rules version of the last certified block", ReplicaStatus::getRulesVersion);
        addStatusGauge(
                "max.rules.version", "Newest rules version that the replica allows", ReplicaStatus::getMaxRulesVersion);
        addStatusGauge("term", "Raft term", ReplicaStatus::getTerm);
        addStatusGauge("committed.height", "Last committed block", ReplicaStatus::getCommittedHeight);
        addStatusGauge("certified.height", "Last certified block", ReplicaStatus::getCertifiedHeight);
        addStatusGauge(
                "clock.skew.seconds", "This clock minus the majority's", status -> status.getClockSkewMillis() / 1e3);
        addOverdueGauge(
                "oldest.undecided.round.seconds", "Time since the earliest undecided deadline", Overdue::roundMillis);
        addOverdueGauge(
                "oldest.hold.seconds", "Time since the earliest deadline that still holds escrow", Overdue::holdMillis);
        addGauge(
                "admitted.bytes",
                "Estimated memory of the requests in flight and their unread responses",
                MetricsSnapshot::admittedBytes);
        addCounter("admission.refusals", "Requests and pledge batches refused with 429", MetricsSnapshot::refusedCount);
        addCounter("effects", "Effects issued", current -> current.feed().effectCount());
        addCounter(
                "late.effects",
                "Effects issued after their window began",
                current -> current.feed().lateEffectCount());
        addGauge(
                "last.late.effect.time.seconds",
                "Block time of the last late effect",
                current -> current.feed().lastLateEffectMillis() / 1e3);
        addReportMeters(
                "notice",
                "Notices",
                FeedCounts::notices,
                JsonLayout.listEnumValues(NoticeReason.getDescriptor()).stream()
                        .map(NoticeReason::valueOf)
                        .toList());
        addReportMeters(
                "warning",
                "Warnings",
                FeedCounts::warnings,
                JsonLayout.listEnumValues(WarningReason.getDescriptor()).stream()
                        .map(WarningReason::valueOf)
                        .toList());
        addPeerGauge(
                "reachable",
                "1 if the peer is reachable, 0 if it is unreachable, NaN if that is unknown",
                peer -> peer.getReachability() == Reachability.REACHABILITY_UNKNOWN
                        ? Double.NaN
                        : peer.getReachable() ? 1 : 0);
        addPeerGauge(
                "proxied",
                "1 if a follower receives the peer's stream for the leader",
                peer -> peer.getProxyReplicaId().isEmpty() ? 0 : 1);
        addPeerGauge("sent.messages", "Length of the stream to the peer", PeerStatus::getSentCount);
        addPeerGauge(
                "acknowledged.messages", "Messages that the peer has acknowledged", PeerStatus::getAcknowledgedCount);
        addPeerGauge("outbox.messages", "Messages that the peer has yet to acknowledge", PeerStatus::getOutboxCount);
        addPeerGauge("received.messages", "Length of the stream from the peer", PeerStatus::getReceivedCount);
        addPeerGauge(
                "clock.skew.seconds",
                "The peer's clock minus ours",
                peer -> peer.hasClockSkewMillis() ? peer.getClockSkewMillis() / 1e3 : Double.NaN);
        addPeerGauge(
                "round.trip.seconds",
                "Round-trip time to the peer",
                peer -> peer.hasRoundTripMillis() ? peer.getRoundTripMillis() / 1e3 : Double.NaN);
        addPeerGauge("rules.version", "Rules version of the last header from the peer", PeerStatus::getRulesVersion);
        addPeerGauge("conflicts", "Pairs of contradictory certificates", PeerStatus::getConflictsCount);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    private <R extends ProtocolMessageEnum> void addReportMeters(
            String kind, String title, Function<FeedCounts, FeedCounts.Reports<R>> reports, List<R> reasons) {
        addCounter(
                "round." + kind + "s",
                title + " that this organization sent as a round's home",
                current -> reports.apply(current.feed()).sentAsHome().count());
        addGauge(
                "last.round." + kind + ".time.seconds",
                "Block time of the last " + kind + " sent as a round's home",
                current -> reports.apply(current.feed()).sentAsHome().lastMillis() / 1e3);
        for (R reason : reasons) {
            Tags tags = Tags.of("reason", JsonLayout.formatEnum(reason));
            FunctionCounter.builder(
                            "troth." + kind + "s",
                            this,
                            metrics -> reports.apply(metrics.snapshot.feed())
                                    .getCount(reason)
                                    .count())
                    .description(title + " in the effect feed")
                    .tags(tags)
                    .register(registry);
            Gauge.builder(
                            "troth.last." + kind + ".time.seconds",
                            this,
                            metrics -> reports.apply(metrics.snapshot.feed())
                                            .getCount(reason)
                                            .lastMillis()
                                    / 1e3)
                    .description("Block time of the last " + kind)
                    .tags(tags)
                    .register(registry);
        }
    }

    private void addStatusGauge(String name, String description, ToDoubleFunction<ReplicaStatus> value) {
        addGauge(name, description, current -> value.applyAsDouble(current.status()));
    }

    private void addOverdueGauge(String name, String description, ToDoubleFunction<Overdue> millis) {
        addGauge(name, description, current -> {
            Overdue overdue = current.overdue();
            return overdue == null ? Double.NaN : millis.applyAsDouble(overdue) / 1e3;
        });
    }

    private void addGauge(String name, String description, ToDoubleFunction<MetricsSnapshot> value) {
        Gauge.builder("troth." + name, this, metrics -> value.applyAsDouble(metrics.snapshot))
                .description(description)
                .register(registry);
    }

    private void addCounter(String name, String description, ToDoubleFunction<MetricsSnapshot> value) {
        FunctionCounter.builder("troth." + name, this, metrics -> value.applyAsDouble(metrics.snapshot))
                .description(description)
                .register(registry);
    }

    private void addPeerGauge(String name, String description, ToDoubleFunction<PeerStatus> value) {
        peerGauges.put(
                MultiGauge.builder("troth.peer." + name)
                        .description(description)
                        .register(registry),
                value);
    }
}
