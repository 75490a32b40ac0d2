package dev.troth.node.replica.health;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Detects executors that start no task, as when a disk stalls, and fails the requests that wait for them. It counts ticks
 * rather than time, so a pause of the process is no stall. Thread-safe once the executors have been added.
 */
public final class Watchdog {
    static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    private final String replicaId;
    private final Duration timeout;
    private final List<Probe> probes = new ArrayList<>();
    private volatile String stallReason = "";

    // Guarded by this.
    private final Map<Long, CompletableFuture<?>> pendingResults = new LinkedHashMap<>();
    private long resultCount;

    Watchdog(String replicaId, Duration timeout) {
        this.replicaId = replicaId;
        this.timeout = timeout;
    }

    /** {@code name} tells an operator what has stalled. */
    Watchdog addExecutor(String name, Executor executor) {
        probes.add(new Probe(name, executor));
        return this;
    }

    /** Returns an empty string unless an executor has been stalled for the timeout. */
    String getStallReason() {
        return stallReason;
    }

    /** Runs {@code request} unless an executor is stalled. A stall before its completion fails it as {@code UNAVAILABLE}. */
    public <T> CompletableFuture<T> guardRequest(Supplier<CompletableFuture<T>> request) {
        String reason = stallReason;
        if (!reason.isEmpty()) {
            return CompletableFuture.failedFuture(createError(reason));
        }
        CompletableFuture<T> result = request.get();
        watchResult(result);
        return result;
    }

    /** Fails {@code result} as {@code UNAVAILABLE} if an executor is stalled before it completes. */
    public void watchResult(CompletableFuture<?> result) {
        long number = addResult(result);
        var _ = result.whenComplete((_, _) -> removeResult(number));
    }

    /** Call it every {@link #TICK_INTERVAL}, on an executor that never blocks. Returns the longest current stall. */
    Duration checkExecutors() {
        Duration longest = Duration.ZERO;
        String reason = "";
        for (Probe probe : probes) {
            Duration stall = probe.measureStall();
            if (stall.compareTo(longest) > 0) {
                longest = stall;
                if (stall.compareTo(timeout) >= 0) {
                    reason = "its " + probe.name + " has been stalled for " + stall.toSeconds() + " s";
                }
            }
        }
        stallReason = reason;
        if (!reason.isEmpty()) {
            for (CompletableFuture<?> result : copyResults()) {
                result.completeExceptionally(createError(reason));
            }
        }
        return longest;
    }

    private RuntimeException createError(String reason) {
        return ApiErrors.createException(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "replica " + replicaId + " cannot answer: " + reason + "; try another replica");
    }

    private synchronized long addResult(CompletableFuture<?> result) {
        pendingResults.put(++resultCount, result);
        return resultCount;
    }

    private synchronized void removeResult(long number) {
        pendingResults.remove(number);
    }

    private synchronized List<CompletableFuture<?>> copyResults() {
        return List.copyOf(pendingResults.values());
    }

    /** Has at most one task in its executor's queue. */
    private static final class Probe {
        private final String name;
        private final Executor executor;
        private volatile boolean queued;
        private long stalledTickCount;

        Probe(String name, Executor executor) {
            this.name = name;
            this.executor = executor;
        }

        Duration measureStall() {
            if (queued) {
                stalledTickCount++;
            } else {
                stalledTickCount = 0;
                queued = true;
                executor.execute(() -> queued = false);
            }
            return TICK_INTERVAL.multipliedBy(stalledTickCount);
        }
    }
}
