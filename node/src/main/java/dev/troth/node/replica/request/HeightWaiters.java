package dev.troth.node.replica.request;

import dev.troth.node.runtime.Environment;
import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** Futures that complete when this replica has published a given height. Runs on the publish executor. */
public final class HeightWaiters {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::height));
    private long publishedHeight;

    private record Waiter(long height, long deadlineNanos, CompletableFuture<Void> future) {}

    public HeightWaiters(Environment environment, long publishedHeight) {
        this.environment = environment;
        this.publishedHeight = publishedHeight;
    }

    /** The future fails as {@code UNAVAILABLE} after a timeout. */
    public CompletableFuture<Void> waitForHeight(long height) {
        if (height <= publishedHeight) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter =
                new Waiter(height, environment.getMonotonicNanos() + TIMEOUT.toNanos(), new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.future();
    }

    public void onPublished(long height) {
        publishedHeight = height;
        while (!waiters.isEmpty() && waiters.element().height() <= height) {
            waiters.remove().future().complete(null);
        }
    }

    public void expireWaiters() {
        long nowNanos = environment.getMonotonicNanos();
        List<Waiter> expired = new ArrayList<>();
        waiters.removeIf(waiter -> nowNanos - waiter.deadlineNanos() >= 0 && expired.add(waiter));
        for (Waiter waiter : expired) {
            waiter.future()
                    .completeExceptionally(ApiErrors.createException(
                            ErrorCode.ERROR_CODE_UNAVAILABLE,
                            "this replica has certified height=" + publishedHeight + " and did not reach height="
                                    + waiter.height() + " within " + TIMEOUT.toSeconds() + " s"));
        }
    }
}
