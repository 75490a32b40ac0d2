package dev.troth.node.health;

import dev.troth.node.replication.LogStatus;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Transfers leadership before a planned stop. It stores nothing: the stop itself is still a crash. */
public final class LeaderDrain {
    public static final Duration TIMEOUT = Duration.ofSeconds(1);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private LeaderDrain() {}

    /** The future completes once another replica leads, or no successor exists, or after {@link #TIMEOUT}. */
    public static CompletableFuture<Void> drain(SerialExecutor executor, ReplicatedLog log, String replicaId) {
        if (!replicaId.equals(log.getStatus().leaderId())) {
            return CompletableFuture.completedFuture(null);
        }
        var result = new CompletableFuture<Void>();
        log.transferLeadership();
        executor.schedule(TIMEOUT, () -> result.complete(null));
        // This task follows the transfer's, after which the status names no leader until the election has ended.
        log.getExecutor().execute(() -> completeWhenLeaderIsKnown(executor, log, result));
        return result;
    }

    private static void completeWhenLeaderIsKnown(
            SerialExecutor executor, ReplicatedLog log, CompletableFuture<Void> result) {
        LogStatus status = log.getStatus();
        if (status.leaderId() != null) {
            result.complete(null);
        } else if (!result.isDone()) {
            executor.schedule(POLL_INTERVAL, () -> completeWhenLeaderIsKnown(executor, log, result));
        }
    }
}
