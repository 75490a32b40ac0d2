package dev.troth.node.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Admits one query at a time of those that visit every live round, or many of a resource's windows. The fold's queue is
 * first in, first out, so a burst of them would delay all other reads. Tokens take turns. Thread-safe.
 */
final class ScanQueue {
    private final Executor executor;
    private final FairQueue<Runnable> waiting = new FairQueue<>();
    private boolean isRunning;

    /** {@code executor} must be serial. */
    ScanQueue(Executor executor) {
        this.executor = executor;
    }

    <T> CompletableFuture<T> runScan(String tokenName, Supplier<CompletableFuture<T>> scan) {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(_ -> scan.get());
        Futures.runFinally(result, () -> executor.execute(this::startNextScan));
        executor.execute(() -> {
            waiting.addElement(tokenName, () -> turn.complete(true));
            if (!isRunning) {
                startNextScan();
            }
        });
        return result.copy();
    }

    private void startNextScan() {
        isRunning = !waiting.isEmpty();
        if (isRunning) {
            waiting.removeNext(_ -> false).run();
        }
    }
}
