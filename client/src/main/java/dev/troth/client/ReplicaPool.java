package dev.troth.client;

import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.TrothGrpc;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Chooses the replica that takes new calls, and detects one that has stopped answering.
 *
 * <p>A slow call proves nothing: long polls and pledges to a distant home are slow by design. So when a replica with
 * open calls is silent, the pool probes its status. It abandons the replica only if that probe fails and another
 * replica answers ready. When all replicas are slow, calls stay where they are and add no retries to the overload.
 */
final class ReplicaPool implements AutoCloseable {
    private static final long CHECK_INTERVAL_MILLIS = 50;
    private static final Duration ALTERNATIVE_PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);
    private static final ScheduledThreadPoolExecutor TIMER = createTimer();

    /** Not gRPC's shared one, which outlives the client: a JVM delays its exit while a thread waits in native code. */
    private final EventLoop eventLoop = new SingleThreadIoEventLoop(
            null, (ThreadFactory) FrameLogFilter::createIoThread, NioIoHandler.newFactory());

    private final List<ReplicaChannel> channels;
    private final AtomicReference<ReplicaChannel> current;
    private final Set<ReplicaChannel> channelsUnderCheck = ConcurrentHashMap.newKeySet();
    private final String token;
    private final Duration failoverTimeout;
    private final Future<?> periodicCheck;
    private volatile boolean closed;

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

    /** Moves new calls to the next replica, unless another failure has already moved them. */
    void reportFailure(ReplicaChannel failed) {
        current.compareAndSet(failed, getSuccessor(failed));
    }

    private ReplicaChannel getSuccessor(ReplicaChannel channel) {
        return channels.get((channels.indexOf(channel) + 1) % channels.size());
    }

    private void checkSilentReplicas() {
        if (channels.size() == 1) {
            return;
        }
        long nowNanos = System.nanoTime();
        for (ReplicaChannel channel : channels) {
            boolean silent = nowNanos - channel.getLastProgressNanos() > failoverTimeout.toNanos() / 3;
            if (silent && channel.hasOpenCalls() && channelsUnderCheck.add(channel)) {
                var _ = checkReplica(channel).whenComplete((_, _) -> channelsUnderCheck.remove(channel));
            }
        }
    }

    private CompletableFuture<Void> checkReplica(ReplicaChannel suspect) {
        long lastProgressNanos = suspect.getLastProgressNanos();
        // The TLS handshake of a possible failover overlaps the probe.
        getSuccessor(suspect).connect();
        return probe(suspect, failoverTimeout.multipliedBy(2).dividedBy(3)).thenCompose(ready -> {
            if (ready) {
                suspect.recordProgress();
                return CompletableFuture.completedFuture(null);
            }
            List<CompletableFuture<Void>> probes = new ArrayList<>();
            for (ReplicaChannel alternative : channels) {
                if (!alternative.equals(suspect)) {
                    probes.add(probe(alternative, ALTERNATIVE_PROBE_TIMEOUT).thenAccept(alternativeReady -> {
                        if (alternativeReady) {
                            failOver(suspect, lastProgressNanos, alternative);
                        }
                    }));
                }
            }
            return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new));
        });
    }

    private synchronized void failOver(ReplicaChannel suspect, long lastProgressNanos, ReplicaChannel alternative) {
        if (suspect.getLastProgressNanos() == lastProgressNanos) {
            // Recording progress makes the probes of the other alternatives do nothing.
            suspect.recordProgress();
            current.compareAndSet(suspect, alternative);
            suspect.cancelOpenCalls("the replica failed a status probe");
            suspect.dropConnection();
        }
    }

    private CompletableFuture<Boolean> probe(ReplicaChannel channel, Duration timeout) {
        var ready = new CompletableFuture<Boolean>();
        var listener = new ReplicaChannel.Listener<ReplicaStatus>() {
            @Override
            public void onMessage(ReplicaStatus status) {
                ready.complete(status.getReady());
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                // A definite refusal, such as that of a revoked token, also shows that the replica is serving.
                var error = trailers.get(CallErrors.ERROR_TRAILER);
                ready.complete(error != null && !error.getRetryable());
            }
        };
        channel.startProbe(
                        TrothGrpc.getGetStatusMethod(), CallOptions.DEFAULT.withDeadlineAfter(timeout), token, listener)
                .sendLast(GetStatusRequest.getDefaultInstance());
        return ready;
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
