package dev.troth.node.replica;

import dev.troth.core.block.BlockExecutor;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replication.ReplicatedLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs queries on the fold. It is ahead of certification, so a result is held until the state that it observed is certified. */
record CertifiedReads(
        Stages stages, ReplicatedLog log, BlockExecutor executor, ExecutionPipeline pipeline, HeightWaiters waiters) {
    private record Observation<T>(T result, long height) {}

    <T> CompletableFuture<T> read(boolean stale, Function<StateQueries, T> query) {
        return (stale ? CompletableFuture.completedFuture(0L) : log.getReadHeight())
                .thenComposeAsync(waiters::waitForHeight, stages.publish())
                .thenApplyAsync(
                        _ -> new Observation<>(query.apply(executor.getQueries()), pipeline.getExecutedHeight()),
                        stages.fold())
                .thenComposeAsync(
                        observation ->
                                waiters.waitForHeight(observation.height()).thenApply(_ -> observation.result()),
                        stages.publish());
    }
}
