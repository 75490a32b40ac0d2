package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Sends the requests that surround a measurement, a bounded number at a time. */
final class RequestPipeline {
    private static final int MAX_OUTSTANDING_COUNT = 512;

    private RequestPipeline() {}

    /** Returns how long the requests took. It throws the first failure. */
    static Duration sendAll(int count, IntFunction<CompletableFuture<?>> sender) {
        return sendAll(count, MAX_OUTSTANDING_COUNT, sender);
    }

    static Duration sendAll(int count, int maxOutstandingCount, IntFunction<CompletableFuture<?>> sender) {
        long startNanos = System.nanoTime();
        Queue<CompletableFuture<?>> outstanding = new ArrayDeque<>();
        for (int index = 0; index < count; index++) {
            if (outstanding.size() == maxOutstandingCount) {
                TrothClient.await(outstanding.remove());
            }
            outstanding.add(sender.apply(index));
        }
        outstanding.forEach(TrothClient::await);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
