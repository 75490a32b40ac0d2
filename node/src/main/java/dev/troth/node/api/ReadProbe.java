package dev.troth.node.api;

import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ReplicaStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the clients' latency probes. A linearizable read takes the path of a command's answer: to the leader, and back
 * through this replica's log, fold and certification. Probes share one, so its cost does not grow with the number of
 * clients. Thread-safe.
 */
final class ReadProbe {
    private static final long MIN_READ_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    private final Environment environment;
    private final ReplicaService replica;
    private @Nullable CompletableFuture<ReplicaStatus> lastRead;
    private long lastReadStartNanos;

    ReadProbe(Environment environment, ReplicaService replica) {
        this.environment = environment;
        this.replica = replica;
    }

    synchronized CompletableFuture<ReplicaStatus> awaitRead() {
        long nowNanos = environment.getMonotonicNanos();
        if (lastRead == null || (lastRead.isDone() && nowNanos - lastReadStartNanos >= MIN_READ_INTERVAL_NANOS)) {
            lastReadStartNanos = nowNanos;
            lastRead = replica.read(false, _ -> true)
                    .thenApply(_ -> ReplicaStatus.newBuilder()
                            .setReady(replica.isServing())
                            .setReadLatencyMillis(Duration.ofNanos(environment.getMonotonicNanos() - nowNanos)
                                    .toMillis())
                            .build());
        }
        // A cancelled call must not cancel the shared read.
        return lastRead.copy();
    }
}
