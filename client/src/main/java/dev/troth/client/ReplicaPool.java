package dev.troth.client;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Chooses the replica that takes new calls, and detects one that has stopped answering.
 *
 * <p>A slow call proves nothing: long polls and pledges to a distant home are slow by design. So when a replica with
 * open calls is silent, the pool runs a {@link SilenceCheck}. It abandons the replica only if that fails and another
 * replica answers ready. When all replicas are slow, calls stay where they are and add no retries to the overload.
 */
final class ReplicaPool implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 50;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    /** A firewall can silently discard an idle connection, so unused ones are closed. */
    private static final Duration STANDBY_IDLE_TIMEOUT = Duration.ofSeconds(3);

    private static final int MAX_BACKOFF_FACTOR = 16;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
    private static final ScheduledThreadPoolExecutor TIMER = createTimer();

    /** Not gRPC's shared one, which outlives the client: a JVM delays its exit while a thread waits in native code. */
    private final EventLoop eventLoop = new SingleThreadIoEventLoop(
            null, (ThreadFactory) FrameLogFilter::createIoThread, NioIoHandler.newFactory());

    private final List<ReplicaChannel> channels;
    private final AtomicReference<ReplicaChannel> current;
    private final Set<ReplicaChannel> channelsUnderCheck = ConcurrentHashMap.newKeySet();
    private final Set<ReplicaChannel> channelsUnderRecoveryCheck = ConcurrentHashMap.newKeySet();
    /** The replicas that failed a probe and have not answered one since. */
    private final Set<ReplicaChannel> abandonedChannels = ConcurrentHashMap.newKeySet();

    private final String token;
    private final Duration failoverTimeout;
    private final Future<?> periodicCheck;
    private volatile boolean closed;

    // Guarded by this. The factor doubles with each failover that no response follows.
    private int backoffFactor = 1;
    private long lastFailoverNanos = System.nanoTime();

    ReplicaPool(List<URI> urls, SslContext sslContext, String token, Duration failoverTimeout) {
        this.channels = urls.stream()
                .map(url -> new ReplicaChannel(url, sslContext, eventLoop))
                .toList();
        this.current = new AtomicReference<>(channels.getFirst());
        this.token = token;
        this.failoverTimeout = failoverTimeout;
        this.periodicCheck = TIMER.scheduleWithFixedDelay(
                this::checkSilentReplicas, CHECK_INTERVAL_MILLIS, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static ScheduledThreadPoolExecutor createTimer() {
        var timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("troth-client-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return timer;
    }

    /** Runs {@code task} on a thread of its own, because it may complete a future that runs the caller's code. */
    static Future<?> schedule(Runnable task, long delayMillis) {
        return TIMER.schedule(() -> Thread.startVirtualThread(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Starting a thread returns nothing to check.
    static void runLater(Runnable task, long delayMillis) {
        schedule(task, delayMillis);
    }

    @SuppressWarnings("NullAway") // The reference never holds null.
    ReplicaChannel getCurrent() {
        return current.get();
    }

    int getReplicaCount() {
        return channels.size();
    }

    Duration getFailoverTimeout() {
        return failoverTimeout;
    }

    boolean isClosed() {
        return closed;
    }

    /** Moves new calls to the next replica that is not abandoned, unless another failure has already moved them. */
    void reportFailure(ReplicaChannel failed) {
        ReplicaChannel next = getSuccessor(failed);
        while (!next.equals(failed) && abandonedChannels.contains(next)) {
            startExclusiveTask(next, channelsUnderRecoveryCheck, this::checkRecovery);
            next = getSuccessor(next);
        }
        current.compareAndSet(failed, next);
    }

    private ReplicaChannel getSuccessor(ReplicaChannel channel) {
        return channels.get((channels.indexOf(channel) + 1) % channels.size());
    }

    private void checkSilentReplicas() {
        long nowNanos = System.nanoTime();
        for (ReplicaChannel channel : channels) {
            long silenceNanos = nowNanos - channel.getLastProgressNanos();
            if (channel.hasOpenCalls()) {
                if (silenceNanos > failoverTimeout.toNanos() / 3) {
                    startExclusiveTask(channel, channelsUnderCheck, this::checkReplica);
                }
            } else if (silenceNanos > STANDBY_IDLE_TIMEOUT.toNanos()
                    && !channel.equals(getCurrent())
                    && channelsUnderCheck.isEmpty()) {
                channel.dropConnection();
            }
        }
    }

    private static void startExclusiveTask(
            ReplicaChannel channel, Set<ReplicaChannel> busyChannels, Consumer<ReplicaChannel> task) {
        if (busyChannels.add(channel)) {
            Thread.startVirtualThread(() -> {
                try {
                    task.accept(channel);
                } finally {
                    busyChannels.remove(channel);
                }
            });
        }
    }

    private void checkReplica(ReplicaChannel suspect) {
        try (var check = new SilenceCheck(channels, suspect, token, failoverTimeout, updateBackoffFactor())) {
            pollUntil(check::pollProbes);
            ReplicaChannel replacement = check.getReplacement();
            if (replacement != null) {
                failOver(suspect, replacement);
            }
        }
    }

    /** Any answer, and a refused connection, shows that calls to {@code abandoned} no longer hang. */
    private void checkRecovery(ReplicaChannel abandoned) {
        long deadlineNanos = System.nanoTime()
                + SilenceCheck.NEW_CONNECTION_TIMEOUT.plus(failoverTimeout).toNanos();
        ReplicaChannel copy = abandoned.createCopy();
        try (var probe = new ReplicaProbe(copy, token)) {
            probe.sendRequestIfDue();
            pollUntil(() -> probe.isReady() || probe.hasFailed() || System.nanoTime() - deadlineNanos >= 0);
            if (probe.isReady() || probe.hasFailed()) {
                abandonedChannels.remove(abandoned);
            }
        } finally {
            copy.close();
        }
    }

    private void pollUntil(BooleanSupplier condition) {
        while (!closed && !condition.getAsBoolean()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private synchronized int updateBackoffFactor() {
        if (channels.stream().anyMatch(channel -> channel.hasRespondedSince(lastFailoverNanos))) {
            backoffFactor = 1;
        }
        return backoffFactor;
    }

    private synchronized void failOver(ReplicaChannel suspect, ReplicaChannel replacement) {
        lastFailoverNanos = System.nanoTime();
        backoffFactor = Math.min(2 * backoffFactor, MAX_BACKOFF_FACTOR);
        abandonedChannels.add(suspect);
        abandonedChannels.remove(replacement);
        current.compareAndSet(suspect, replacement);
        // In this order, no call can start on the old connection and escape the cancellation.
        suspect.dropConnection();
        suspect.cancelOpenCalls("the replica failed a status probe");
    }

    @Override
    public void close() {
        closed = true;
        periodicCheck.cancel(false);
        channels.forEach(ReplicaChannel::close);
        try {
            for (ReplicaChannel channel : channels) {
                channel.awaitClosed(CLOSE_TIMEOUT);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly(CLOSE_TIMEOUT.toMillis());
    }
}
