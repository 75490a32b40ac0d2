package dev.troth.node.replica.request;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries on the fold executor in order, and in time slices between blocks. A query that reads a large row takes
 * milliseconds, so thousands of them in the executor's own queue would stop execution. Thread-safe.
 */
public final class QueryScheduler implements Executor {
    private static final long MIN_SLICE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MAX_SLICE_NANOS = Duration.ofMillis(100).toNanos();

    private final Executor fold;
    private final LongSupplier nanoClock;

    // Guarded by this.
    private final Deque<Runnable> queries = new ArrayDeque<>();
    private boolean scheduled;

    public QueryScheduler(Executor fold, LongSupplier nanoClock) {
        this.fold = fold;
        this.nanoClock = nanoClock;
    }

    @Override
    public void execute(Runnable query) {
        synchronized (this) {
            queries.add(query);
            if (scheduled) {
                return;
            }
            scheduled = true;
        }
        scheduleSlice();
    }

    private void scheduleSlice() {
        long queuedNanos = nanoClock.getAsLong();
        fold.execute(() -> runSlice(queuedNanos));
    }

    /** A slice lasts as long as it has waited, so blocks and queries share a busy executor equally. */
    private void runSlice(long queuedNanos) {
        long startNanos = nanoClock.getAsLong();
        long sliceNanos = Math.clamp(startNanos - queuedNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        for (Runnable query; (query = pollQuery()) != null; ) {
            query.run();
            if (nanoClock.getAsLong() - startNanos >= sliceNanos) {
                scheduleSlice();
                return;
            }
        }
    }

    private synchronized @Nullable Runnable pollQuery() {
        scheduled = !queries.isEmpty();
        return queries.poll();
    }
}
