package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.tls.CertificateAuthority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopExecutorTest {
    @Test
    void runsTasksInOrderWithoutNestingSkipsCancelledOnesAndReportsFailures() {
        var failure = new CompletableFuture<Throwable>();
        var identity = CertificateAuthority.create("north").issue("replica-1", List.of("localhost"));
        List<String> completed = new ArrayList<>();
        try (var network = new TlsNetwork(identity, "127.0.0.1:0", failure::complete)) {
            SerialExecutor executor = network.getGroupExecutor();

            executor.execute(() -> {
                var cancelledWhenDue = executor.schedule(Duration.ZERO, () -> completed.add("cancelled"));
                executor.execute(() -> completed.add("first"));
                executor.execute(cancelledWhenDue::cancel);
                executor.execute(() -> completed.add("second"));
                executor.schedule(Duration.ofMillis(1), () -> {
                    throw new IllegalStateException("broken invariant");
                });
                completed.add("submitter");
            });

            assertThat(failure.join()).hasMessage("broken invariant");
        }
        assertThat(completed).containsExactly("submitter", "first", "second");
    }
}
