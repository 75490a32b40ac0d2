package dev.troth.node.process;

import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.TickSchedule;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a replica's executors. Waking a thread costs more than most stages of a small block, so when a short
 * task activates an executor whose tasks are short too, that executor is <em>deferred</em>: it runs on the same thread
 * once the task has ended. A small block thus passes all stages on one thread. As blocks grow, so do the tasks, and each
 * stage returns to a thread of its own. Short tasks that must wake a thread get the one that ran last, whose core still
 * has their code in its caches. If an event loop activates the executor, its own thread runs them ({@link InliningEventLoop}).
 *
 * <p>The pool has a worker for each executor, and no executor is bound to one, so a blocked task never blocks another
 * executor. A worker starts when it is first needed. A task that runs much longer than predicted delays the deferred executors until the pool next wakes a
 * worker, and for {@link #SWEEP_INTERVAL} at most.
 */
final class WorkerPool implements AutoCloseable {
    /** An executor is deferred only behind less predicted work than this. */
    private static final long MAX_DEFERRED_WORK_NANOS = 250_000;

    private static final long OVERDUE_NANOS = 2 * MAX_DEFERRED_WORK_NANOS;
    private static final Duration SWEEP_INTERVAL = Duration.ofMillis(100);
    private static final ThreadLocal<@Nullable PooledExecutor> RUNNING_EXECUTOR = new ThreadLocal<>();

    private final Consumer<Throwable> failureHandler;
    private final EventLoopExecutor timers;

    /** Keeps the replicas of one host from ticking at the same instant. */
    private final long tickOriginNanos = System.nanoTime();

    private volatile boolean closed;

    // Guarded by this.
    /** Each executor's preferred worker, which keeps a busy stage on one warm thread that has the stage's name. */
    private final Map<PooledExecutor, Worker> workers = new LinkedHashMap<>();

    /** The worker that ran last comes first. */
    private final Deque<Worker> idleWorkers = new ArrayDeque<>();

    private final Deque<Deferral> deferrals = new ArrayDeque<>();
    private long deferredWorkNanos;

    private record Deferral(PooledExecutor executor, long workNanos, long startNanos) {}

    WorkerPool(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        timers = EventLoopExecutor.create("troth-timer", failureHandler);
        sweepDeferrals();
    }

    SerialExecutor createExecutor(String name) {
        return createExecutor(name, timers);
    }

    /** {@code timerLoop} keeps the executor's timers, and must never block. */
    synchronized SerialExecutor createExecutor(String name, SerialExecutor timerLoop) {
        PooledExecutor executor = new PooledExecutor(this, timerLoop);
        Worker worker = new Worker("troth-" + name);
        workers.put(executor, worker);
        idleWorkers.addLast(worker);
        return executor;
    }

    /** Runs {@code operation}, which may block for long, with no executor left waiting for the calling thread. */
    void runBlocking(Runnable operation) {
        PooledExecutor executor = RUNNING_EXECUTOR.get();
        if (executor != null) {
            executor.recordBlocking();
        }
        Worker worker = findCurrentWorker();
        if (worker == null) {
            InliningEventLoop loop = InliningEventLoop.findCurrent();
            if (loop != null) {
                loop.prepareToBlock();
            }
            operation.run();
            return;
        }
        dispatchDeferred(0);
        long startNanos = System.nanoTime();
        operation.run();
        worker.blockedNanos += System.nanoTime() - startNanos;
    }

    /** Waits for running tasks and discards queued ones. None is interrupted, because that would close a file channel. */
    @Override
    public void close() {
        closed = true;
        timers.startShutdown().awaitUninterruptibly();
        List<Worker> allWorkers;
        synchronized (this) {
            allWorkers = List.copyOf(workers.values());
        }
        allWorkers.forEach(LockSupport::unpark);
        try {
            for (Worker worker : allWorkers) {
                worker.join();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while tasks were still running", exception);
        }
    }

    Duration computeTickDelay(Duration interval) {
        return Duration.ofNanos(TickSchedule.computeDelay(System.nanoTime() - tickOriginNanos, interval.toNanos()));
    }

    void runInlinedTask(PooledExecutor executor) {
        if (closed) {
            return;
        }
        long startNanos = System.nanoTime();
        runTask(executor);
        if (executor.finishTask(System.nanoTime() - startNanos)) {
            activate(executor);
        }
    }

    /** Finds a thread for {@code executor}, which has a task and no worker. */
    void activate(PooledExecutor executor) {
        InliningEventLoop loop = InliningEventLoop.findCurrent();
        if (loop != null && loop.tryInline(executor)) {
            return;
        }
        Worker worker = findCurrentWorker();
        PooledExecutor submitter = worker == null ? null : worker.executor;
        if (submitter == null || !submitter.hasShortTasks() || !executor.hasShortTasks() || !tryDefer(executor)) {
            dispatch(executor);
            dispatchOverdue();
        }
    }

    private @Nullable Worker findCurrentWorker() {
        return Thread.currentThread() instanceof Worker worker && worker.getPool() == this ? worker : null;
    }

    private synchronized boolean tryDefer(PooledExecutor executor) {
        if (deferredWorkNanos >= MAX_DEFERRED_WORK_NANOS) {
            return false;
        }
        defer(executor);
        return true;
    }

    private synchronized void defer(PooledExecutor executor) {
        Deferral deferral = new Deferral(executor, executor.getMeanTaskNanos(), System.nanoTime());
        deferrals.add(deferral);
        deferredWorkNanos += deferral.workNanos();
    }

    /** Removes the first deferred executor if it has waited for at least {@code minWaitNanos}. */
    private synchronized @Nullable PooledExecutor pollDeferred(long minWaitNanos) {
        Deferral first = deferrals.peek();
        if (first == null || (minWaitNanos > 0 && System.nanoTime() - first.startNanos() < minWaitNanos)) {
            return null;
        }
        deferrals.remove();
        deferredWorkNanos -= first.workNanos();
        return first.executor();
    }

    private void sweepDeferrals() {
        dispatchOverdue();
        timers.schedule(computeTickDelay(SWEEP_INTERVAL), this::sweepDeferrals);
    }

    private void dispatchOverdue() {
        dispatchDeferred(OVERDUE_NANOS);
    }

    private void dispatchDeferred(long minWaitNanos) {
        for (PooledExecutor executor; (executor = pollDeferred(minWaitNanos)) != null; ) {
            dispatch(executor);
        }
    }

    void dispatch(PooledExecutor executor) {
        LockSupport.unpark(assignWorker(executor));
    }

    /** There are as many workers as executors, and {@code executor} has none, so one is idle. */
    private synchronized Worker assignWorker(PooledExecutor executor) {
        Worker worker = workers.get(executor);
        if (executor.hasShortTasks() || worker == null || !idleWorkers.remove(worker)) {
            worker = idleWorkers.removeFirst();
        }
        worker.executor = executor;
        if (worker.getState() == Thread.State.NEW) {
            worker.start();
        }
        return worker;
    }

    /**
     * Ends a task of {@code executor} and chooses the next executor of {@code worker}. Both happen under one lock, so no
     * executor is activated again while it still occupies a worker.
     */
    private synchronized void switchExecutor(Worker worker, PooledExecutor executor, long elapsedNanos) {
        boolean active = executor.finishTask(elapsedNanos);
        if (!active) {
            worker.executor = pollDeferred(0);
            if (worker.executor == null) {
                idleWorkers.addFirst(worker);
            }
        } else if (!executor.hasShortTasks()) {
            dispatchDeferred(0);
        } else if (!deferrals.isEmpty()) {
            defer(executor);
            worker.executor = pollDeferred(0);
        }
    }

    private void runTask(PooledExecutor executor) {
        RUNNING_EXECUTOR.set(executor);
        try {
            executor.takeTask().run();
        } catch (Throwable failure) {
            failureHandler.accept(failure);
        }
        RUNNING_EXECUTOR.set(null);
    }

    private final class Worker extends Thread {
        /** Null while the worker is idle. Written under the pool's lock. */
        private volatile @Nullable PooledExecutor executor;

        /** The part of the current task that was spent in {@link #runBlocking}. */
        private long blockedNanos;

        Worker(String name) {
            super(name);
            setDaemon(true);
        }

        WorkerPool getPool() {
            return WorkerPool.this;
        }

        @Override
        public void run() {
            while (!closed) {
                PooledExecutor current = executor;
                if (current == null) {
                    LockSupport.park(this);
                } else {
                    blockedNanos = 0;
                    long startNanos = System.nanoTime();
                    runTask(current);
                    switchExecutor(this, current, System.nanoTime() - startNanos - blockedNanos);
                }
            }
        }
    }
}
