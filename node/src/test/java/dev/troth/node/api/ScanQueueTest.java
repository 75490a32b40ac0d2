package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ScanQueueTest {
    private final ScanQueue queue = new ScanQueue(MoreExecutors.newSequentialExecutor(Runnable::run));
    private final Map<String, CompletableFuture<String>> startedScans = new LinkedHashMap<>();

    @Test
    void runsOneScanAtATimeAndTokensTakeTurns() {
        List<CompletableFuture<String>> results = List.of(
                addScan("fleet", "first"),
                addScan("fleet", "second"),
                addScan("fleet", "third"),
                addScan("plant", "other"));
        assertThat(startedScans.keySet()).containsExactly("first");

        startedScans.get("first").complete("found");
        startedScans.get("second").completeExceptionally(new IllegalStateException());

        assertThat(startedScans.keySet()).containsExactly("first", "second", "other");
        assertThat(results.get(0)).isCompletedWithValue("found");
        assertThat(results.get(1)).isCompletedExceptionally();
    }

    private CompletableFuture<String> addScan(String tokenName, String name) {
        return queue.runScan(tokenName, () -> startedScans.computeIfAbsent(name, _ -> new CompletableFuture<>()));
    }
}
