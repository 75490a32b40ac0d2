package dev.troth.node.api;

import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the age of the {@link TokenTable}. After a linearizable read, the table has every revocation that returned before
 * the read began, so the lease runs from that instant. It needs no block and no synchronized clocks. Thread-safe.
 */
final class TokenLease {
    /** Longer than a leader election, which must not fail a stale read or end a stream. */
    static final Duration DURATION = Duration.ofSeconds(5);

    static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

    private final Environment environment;
    private final ReplicaService replica;
    private final AtomicLong expiryNanos;

    TokenLease(Environment environment, ReplicaService replica) {
        this.environment = environment;
        this.replica = replica;
        this.expiryNanos = new AtomicLong(environment.getMonotonicNanos());
    }

    boolean isValid() {
        return environment.getMonotonicNanos() - expiryNanos.get() < 0;
    }

    /** Fails with {@code UNAVAILABLE} if this replica cannot catch up with a leader. */
    CompletableFuture<Void> renewLease() {
        long nextNanos = environment.getMonotonicNanos() + DURATION.toNanos();
        return replica.read(false, _ -> true)
                .thenRun(() -> expiryNanos.updateAndGet(nanos -> nextNanos - nanos > 0 ? nextNanos : nanos));
    }
}
