package dev.troth.node.process;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that also runs the short tasks of the {@link PooledExecutor}s that it activates, so that a small block goes from
 * the socket through every stage and back to the socket without waking a thread.
 *
 * <p>A task can turn out long, or block. So the loop has two threads, of which one leads and the other waits for a
 * {@link KernelTimer}. The leader gives up the loop's state while it runs such an <em>inlined</em> task. After {@link
 * #TAKEOVER_DELAY} the other thread takes the loop over, which bounds the delay of I/O and heartbeats whatever the task does. The
 * measurements are in journal/steady-load.md.
 */
final class InliningEventLoop extends SingleThreadIoEventLoop {
    /** No task is inlined later than this after the first of a batch was queued. The rest go to workers. */
    private static final long WORK_LIMIT_NANOS = 1_500_000;

    private static final Duration TAKEOVER_DELAY = Duration.ofNanos(2 * WORK_LIMIT_NANOS);

    /** Netty's default for the loop's own tasks between two polls. */
    private static final long MAX_TASK_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long AWAKE = -1;

    private final KernelTimer takeoverTimer = new KernelTimer();
    private final Consumer<Throwable> failureHandler;

    /** The thread that may use the loop's state. Null while the leader runs an inlined task. */
    private volatile @Nullable Thread owner;

    private volatile long nextWakeUpNanos = AWAKE;

    // Guarded by lock. The timer is started whenever an executor is queued or an inlined task runs.
    private final Object lock = new Object();
    private final Deque<PooledExecutor> queuedExecutors = new ArrayDeque<>();
    private @Nullable Thread leader;
    private boolean hasStandby;
    private boolean isTimerStarted;
    private boolean isStopped;
    private long batchStartNanos;

    InliningEventLoop(String name, Consumer<Throwable> failureHandler) {
        super(null, (ThreadFactory) task -> new LoopThread(task, name), EpollIoHandler.newFactory());
        this.failureHandler = failureHandler;
    }

    /** Returns the loop to which the calling thread belongs, even if it does not lead now. */
    static @Nullable InliningEventLoop findCurrent() {
        return Thread.currentThread() instanceof LoopThread thread ? thread.loop : null;
    }

    /** Takes {@code executor}, which is active and has no thread, unless the caller must dispatch it to a worker. */
    boolean tryInline(PooledExecutor executor) {
        long nowNanos = System.nanoTime();
        synchronized (lock) {
            if (!Thread.currentThread().equals(leader) || !hasStandby || isStopped || !executor.isInlinable(nowNanos)) {
                return false;
            }
            if (!isTimerStarted) {
                isTimerStarted = true;
                batchStartNanos = nowNanos;
                takeoverTimer.start(TAKEOVER_DELAY);
            }
            queuedExecutors.add(executor);
            return true;
        }
    }

    /** Call it before the calling thread blocks, so that no executor waits for it, and no I/O waits for an inlined task. */
    void prepareToBlock() {
        synchronized (lock) {
            if (!Thread.currentThread().equals(leader)) {
                return;
            }
            if (owner == null) {
                takeoverTimer.start(Duration.ofNanos(1));
            } else {
                endBatch();
            }
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner);
    }

    /** A timer that is due after the loop's next wake-up does not wake it. */
    @Override
    protected boolean beforeScheduledTaskSubmitted(long deadlineNanos) {
        return deadlineNanos < nextWakeUpNanos;
    }

    @Override
    protected boolean afterScheduledTaskSubmitted(long deadlineNanos) {
        return deadlineNanos < nextWakeUpNanos;
    }

    /** Runs on Netty's thread, which must own the loop when this returns. */
    @Override
    protected void run() {
        Thread first = Thread.currentThread();
        synchronized (lock) {
            leader = first;
            owner = first;
            hasStandby = true;
        }
        ioHandler().initialize();
        Thread second = new LoopThread(() -> alternateRoles(/* startsAsLeader= */ false), first.getName());
        second.start();
        alternateRoles(/* startsAsLeader= */ true);
        Uninterruptibles.joinUninterruptibly(second);
        takeoverTimer.close();
        owner = first;
        do {
            ioHandler().prepareToDestroy();
        } while (!confirmShutdown());
    }

    private void alternateRoles(boolean startsAsLeader) {
        ((LoopThread) Thread.currentThread()).loop = this;
        try {
            if (startsAsLeader) {
                leadLoop();
            }
            while (waitForTakeover()) {
                leadLoop();
            }
        } catch (Throwable failure) {
            failureHandler.accept(failure);
        }
    }

    /** Returns when the other thread has taken over, or the loop is shutting down. */
    private void leadLoop() {
        while (!isShuttingDown()) {
            long deadlineNanos = nextScheduledTaskDeadlineNanos();
            nextWakeUpNanos = deadlineNanos == -1 ? Long.MAX_VALUE : deadlineNanos;
            runIo();
            nextWakeUpNanos = AWAKE;
            runAllTasks(MAX_TASK_NANOS);
            for (PooledExecutor executor; (executor = startInlinedTask()) != null; ) {
                executor.runInlinedTask();
                if (!endInlinedTask()) {
                    return;
                }
                // The frames that the task has sent should travel while the next one runs.
                if (hasTasks()) {
                    runAllTasks(MAX_TASK_NANOS);
                }
            }
        }
        synchronized (lock) {
            isStopped = true;
            endBatch();
            takeoverTimer.start(Duration.ofNanos(1));
        }
        // The other thread may be blocked for long, and the sockets should close at once.
        ioHandler().prepareToDestroy();
        runAllTasks();
    }

    /** Returns null, with the batch ended, if there is no executor or no time for it. */
    private @Nullable PooledExecutor startInlinedTask() {
        synchronized (lock) {
            if (queuedExecutors.isEmpty() || System.nanoTime() - batchStartNanos >= WORK_LIMIT_NANOS) {
                endBatch();
                return null;
            }
            owner = null;
            return queuedExecutors.remove();
        }
    }

    /** Returns whether the calling thread still leads. */
    private boolean endInlinedTask() {
        synchronized (lock) {
            if (!Thread.currentThread().equals(leader)) {
                return false;
            }
            owner = leader;
            return true;
        }
    }

    private void endBatch() {
        for (PooledExecutor executor; (executor = queuedExecutors.poll()) != null; ) {
            executor.dispatchToWorker();
        }
        if (isTimerStarted) {
            isTimerStarted = false;
            takeoverTimer.cancel();
        }
    }

    /** Returns false once the loop has stopped. The timer also releases the executors that wait behind the loop's own work. */
    private boolean waitForTakeover() {
        while (true) {
            synchronized (lock) {
                if (isStopped) {
                    return false;
                }
                hasStandby = true;
            }
            takeoverTimer.waitForExpiry();
            synchronized (lock) {
                endBatch();
                if (owner == null) {
                    leader = Thread.currentThread();
                    owner = leader;
                    hasStandby = false;
                    return true;
                }
            }
        }
    }

    private static final class LoopThread extends FastThreadLocalThread {
        private @Nullable InliningEventLoop loop;

        LoopThread(Runnable task, String name) {
            super(task, name);
            setDaemon(true);
        }
    }
}
