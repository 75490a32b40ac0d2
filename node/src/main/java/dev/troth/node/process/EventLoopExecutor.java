package dev.troth.node.process;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.troth.node.runtime.SerialExecutor;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** Runs tasks on a Netty event loop, between its I/O. Once the event loop has shut down, it discards them. */
record EventLoopExecutor(EventLoop eventLoop, Consumer<Throwable> failureHandler) implements SerialExecutor {
    static EventLoopExecutor create(String threadName, Consumer<Throwable> failureHandler) {
        return new EventLoopExecutor(new InliningEventLoop(threadName, failureHandler), failureHandler);
    }

    /** The result completes once the loop's threads have ended their tasks. */
    Future<?> startShutdown() {
        return eventLoop.shutdownGracefully(0, 5, SECONDS);
    }

    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException networkClosed) {
            // The process is ending, and every stop may lose the queued tasks.
        }
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        try {
            Future<?> future = eventLoop.schedule(() -> runGuarded(task), NANOSECONDS.convert(delay), NANOSECONDS);
            return () -> cancelTimer(future);
        } catch (RejectedExecutionException networkClosed) {
            return () -> {};
        }
    }

    private static void cancelTimer(Future<?> future) {
        try {
            future.cancel(false);
        } catch (RejectedExecutionException networkClosed) {
            // The loop runs no more timers.
        }
    }

    boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Runs {@code task} on the calling thread. Netty would log a failure and continue in an unknown state. */
    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            failureHandler.accept(failure);
        }
    }
}
