package dev.troth.node.transfer;

import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that retain one checkpoint, and whether each answers. Thread-safe. */
final class SourceSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceSet.class);

    /** This many sources must agree on whatever no certificate covers. */
    static final int MIN_AGREEING_COUNT = 2;

    private static final long RENEWAL_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A change of source discards a partly received row, and one response can occupy a narrow link for seconds. */
    private static final long MAX_SILENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int MAX_UNANSWERED_INTERVAL_COUNT = 30;

    private static final class Source {
        long heardNanos;

        /** False after the source's restart, which keeps only the checkpoint's history. */
        boolean hasLiveState = true;

        /** It has lost its state, and has not executed up to the checkpoint again yet. */
        boolean isPending;

        CompletableFuture<StateResult> renewal = CompletableFuture.completedFuture(StateResult.getDefaultInstance());

        Source(long nowNanos) {
            heardNanos = nowNanos;
        }
    }

    private final LongSupplier nanoClock;
    private final SourceClient client;
    private final Supplier<List<String>> connectedIds;
    private final long height;
    private final Map<String, Source> sourcesById = new LinkedHashMap<>();
    private final List<String> rejections = new ArrayList<>();
    private long renewedNanos;

    /** Counts renewal intervals and not time, which also passes while this process is paused. */
    private int unansweredIntervalCount;

    /** @param sourceIds in the order of preference */
    SourceSet(
            LongSupplier nanoClock,
            SourceClient client,
            Supplier<List<String>> connectedIds,
            long height,
            List<String> sourceIds) {
        this.nanoClock = nanoClock;
        this.client = client;
        this.connectedIds = connectedIds;
        this.height = height;
        // The first renewal is due at once, because it makes each source's snapshot durable.
        renewedNanos = nanoClock.getAsLong() - RENEWAL_INTERVAL_NANOS;
        sourceIds.forEach(id -> sourcesById.put(id, new Source(renewedNanos)));
    }

    long getHeight() {
        return height;
    }

    /** As {@link SourceClient#sendQuery}. A source that has lost the checkpoint leaves this set. */
    CompletableFuture<StateResult> sendQuery(String sourceId, StateQuery.Builder query) {
        CompletableFuture<StateResult> call =
                client.sendQuery(sourceId, query.setHeight(height).build());
        boolean needsLiveState = TransferRanges.needsLiveState(query);
        var _ = call.thenAccept(result -> {
            if (result.getPending() || !result.getUnavailable()) {
                recordPending(sourceId, result.getPending());
            } else if (needsLiveState) {
                // The next renewal shows whether it has lost the history too.
                recordLostLiveState(sourceId);
            } else {
                LOGGER.warn("A source has lost the checkpoint: replica={} height={}", sourceId, height);
                removeSource(sourceId);
            }
        });
        return call;
    }

    private synchronized void recordPending(String sourceId, boolean isPending) {
        Source source = sourcesById.get(sourceId);
        if (source != null && source.isPending != isPending) {
            source.isPending = isPending;
            LOGGER.warn(
                    isPending
                            ? "A source has lost its state, and must execute up to the checkpoint again: replica={} height={}"
                            : "A source has the checkpoint again: replica={} height={}",
                    sourceId,
                    height);
        }
    }

    private synchronized void recordLostLiveState(String sourceId) {
        Source source = sourcesById.get(sourceId);
        if (source != null) {
            source.hasLiveState = false;
        }
    }

    /** Returns whether enough sources are left to answer the reads of the history. */
    synchronized boolean canAnswerReads() {
        return sourcesById.values().stream().filter(source -> !source.isPending).count() >= MIN_AGREEING_COUNT
                && !isExhausted();
    }

    synchronized List<String> listIds() {
        return List.copyOf(sourcesById.keySet());
    }

    synchronized void removeSource(String sourceId) {
        sourcesById.remove(sourceId);
    }

    /** Removes a source that has sent wrong rows. */
    synchronized void rejectSource(String sourceId, String problem) {
        removeSource(sourceId);
        rejections.add(problem);
    }

    synchronized String describeExhaustion() {
        return (rejections.isEmpty() ? "every" : String.join("; ", rejections) + "; every other")
                + " source has lost that checkpoint, or is silent while another replica is connected";
    }

    synchronized void recordResponse(String sourceId) {
        Source source = sourcesById.get(sourceId);
        if (source != null) {
            source.heardNanos = nanoClock.getAsLong();
            unansweredIntervalCount = 0;
        }
    }

    /** Returns {@code currentId} unless another source has answered much later, or null if no responsive source has the needed rows. */
    synchronized @Nullable String selectSource(String currentId, boolean needsLiveState) {
        long nowNanos = nanoClock.getAsLong();
        long minSilenceNanos = getMinSilenceNanos();
        List<String> responsiveIds = sourcesById.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue().heardNanos - minSilenceNanos <= MAX_SILENCE_NANOS)
                .filter(entry -> !entry.getValue().isPending)
                .filter(entry -> entry.getValue().hasLiveState || !needsLiveState)
                .map(Map.Entry::getKey)
                .toList();
        return responsiveIds.contains(currentId)
                ? currentId
                : responsiveIds.stream().findFirst().orElse(null);
    }

    /** Returns whether every source has lost the checkpoint, or has long been silent while another replica could replace it. */
    synchronized boolean isExhausted() {
        return sourcesById.isEmpty() || unansweredIntervalCount >= MAX_UNANSWERED_INTERVAL_COUNT;
    }

    /** Repeats overdue requests, and renews the leases. Call it periodically. */
    synchronized void repeatRequests() {
        client.repeatOverdueRequests();
        if (nanoClock.getAsLong() - renewedNanos < RENEWAL_INTERVAL_NANOS) {
            return;
        }
        renewedNanos = nanoClock.getAsLong();
        if (!sourcesById.keySet().containsAll(connectedIds.get())) {
            unansweredIntervalCount++;
        }
        new LinkedHashMap<>(sourcesById).forEach((id, source) -> {
            if (source.renewal.isDone()) {
                source.renewal = sendQuery(id, StateQuery.newBuilder());
            }
        });
    }

    private long getMinSilenceNanos() {
        long nowNanos = nanoClock.getAsLong();
        return sourcesById.values().stream()
                .filter(source -> !source.isPending)
                .mapToLong(source -> nowNanos - source.heardNanos)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
