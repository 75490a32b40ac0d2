package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ThreadExecutorTest {
    @Test
    void runsTasksInOrderSkipsCancelledOnesAndReportsFailures() {
        var failure = new CompletableFuture<Throwable>();
        var executor = new ThreadExecutor("test", failure::complete);
        List<String> completed = new ArrayList<>();

        executor.execute(() -> {
            executor.execute(() -> completed.add("first"));
            executor.schedule(Duration.ZERO, () -> completed.add("cancelled")).cancel();
            executor.execute(() -> completed.add("second"));
            executor.schedule(Duration.ofMillis(1), () -> {
                throw new IllegalStateException("broken invariant");
            });
        });

        assertThat(failure.join()).hasMessage("broken invariant");
        assertThat(completed).containsExactly("first", "second");
        executor.shutdown();
        executor.awaitTermination();
    }
}
