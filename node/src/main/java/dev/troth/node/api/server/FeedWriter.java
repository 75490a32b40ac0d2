package dev.troth.node.api.server;

import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes the pages of feeds on one event loop, a few at a time. One block can answer thousands of long polls, and in the
 * loop's own queue they would keep it from reading any request. Thread-safe.
 */
final class FeedWriter {
    static final int MAX_WRITES_PER_TURN = 8;

    private final ScheduledExecutorService eventLoop;
    private final Queue<Runnable> writes = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    FeedWriter(ScheduledExecutorService eventLoop) {
        this.eventLoop = eventLoop;
    }

    /** Runs {@code write} in a later task of the event loop of {@code context}. */
    static void runWrite(Context context, Runnable write) {
        var internal = (ContextInternal) context;
        var writer = (FeedWriter) internal.contextData()
                .computeIfAbsent(FeedWriter.class, _ -> new FeedWriter(internal.nettyEventLoop()));
        writer.addWrite(() -> internal.dispatch(write));
    }

    /** {@code write} must not throw. */
    void addWrite(Runnable write) {
        writes.add(write);
        if (unfinishedCount.getAndIncrement() == 0) {
            eventLoop.execute(this::runTurn);
        }
    }

    private void runTurn() {
        for (int count = 0; count < MAX_WRITES_PER_TURN; count++) {
            writes.remove().run();
            if (unfinishedCount.decrementAndGet() == 0) {
                return;
            }
        }
        // Netty polls its sockets before a scheduled task, but not before a submitted one.
        var _ = eventLoop.schedule(this::runTurn, 0, TimeUnit.NANOSECONDS);
    }
}
