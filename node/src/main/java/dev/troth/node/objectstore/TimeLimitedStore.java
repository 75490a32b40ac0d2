package dev.troth.node.objectstore;

import com.google.protobuf.ByteString;
import dev.troth.ledger.store.ObjectStore;
import dev.troth.ledger.store.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs each call on a thread of its own, because one to an unresponsive mount can block for ever. */
final class TimeLimitedStore implements ObjectStore {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Bounds the threads that an unresponsive store holds. */
    static final int MAX_CALL_COUNT = 32;

    private final ObjectStore store;
    private final BiPredicate<CompletableFuture<?>, Duration> waiter;
    private final LongSupplier clockNanos;
    private final Semaphore permits = new Semaphore(MAX_CALL_COUNT);

    /** After a timeout, calls fail at once until this time, so that queued reads do not each wait. */
    private volatile long retryTimeNanos;

    /** {@code waiter} blocks until the future is done or the timeout elapses, and returns whether it is done. */
    TimeLimitedStore(ObjectStore store, BiPredicate<CompletableFuture<?>, Duration> waiter, LongSupplier clockNanos) {
        this.store = store;
        this.waiter = waiter;
        this.clockNanos = clockNanos;
        this.retryTimeNanos = clockNanos.getAsLong();
    }

    @Override
    public void putObject(String key, ByteString content) {
        callStore(() -> {
            store.putObject(key, content);
            return null;
        });
    }

    @Override
    public @Nullable ByteString getObject(String key, int maxBytes) {
        return callStore(() -> store.getObject(key, maxBytes));
    }

    @Override
    public String getLocation() {
        return store.getLocation();
    }

    private @Nullable ByteString callStore(Supplier<@Nullable ByteString> call) {
        if (clockNanos.getAsLong() - retryTimeNanos < 0 || !permits.tryAcquire()) {
            throw createTimeoutError();
        }
        CompletableFuture<@Nullable ByteString> result = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return call.get();
                    } finally {
                        permits.release();
                    }
                },
                task -> Thread.ofPlatform().name("troth-history-io").daemon().start(task));
        if (!waiter.test(result, TIMEOUT)) {
            retryTimeNanos = clockNanos.getAsLong() + TIMEOUT.toNanos();
            throw createTimeoutError();
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof StoreException cause
                    ? cause
                    : new StoreException(String.valueOf(e.getCause()), e);
        }
    }

    private static StoreException createTimeoutError() {
        return new StoreException("a call did not finish within " + TIMEOUT.toSeconds() + " s");
    }
}
